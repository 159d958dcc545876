# A client never left a home with a thin link

2027-01-06

**How it showed.** An independent tester of [an earlier fix](a-clients-copies-choked-its-uplink.md) shaped only the link to a client's home replica, to
200 kbit/s. Every put of 200 KB ran into its timeout of 5 s, one after another, beside two sound replicas. Before that fix the client moved after 1.5 s.

**Cause.** A large call is not copied while its bytes are leaving, those bytes keep the connection from being dead, and a call that timed out counted against
no replica. So the next call went the same way.

**Fix.** When a large call is given up while requests are slowly leaving on its connection, that replica goes to the back. It also stops being the client's
favourite: a probe is small, crosses a thin link promptly, and would lead the client back. The connection stays open, since the thin link may be the client's
own, and other calls would have to begin again.

**Test.** `TestLargeWritesLeaveAHomeWithAThinLink`, in `client`.

**Cost.** The large calls that were already on the thin link still run into their timeout, and are reported as of unknown outcome. A client whose large calls
cross it in time stays there. If the thin link is the client's own, a large call that is given up costs a handshake and a move of the watches.

**Still open.** An independent tester of this fix gave a client an uplink of 200 kbit/s, and three writers of 60 KB, so that nearly every put timed out. In 6 runs of 9 the client lost a lock
of 10 s, and said so. Without this fix it lost none. Probably the old home's bytes and the new one's together leave a renewal no room. Three cures were tried: not moving while another connection
drains (4 of 8 still lost), keeping the second replica for renewals (6 of 12), and closing a connection that sends only calls that were given up (2 of 8). The fix stays, since a client
that never writes again beside two sound replicas is worse. `TestKnownBugLargeWritesThatAThinUplinkCannotCarryCostALease` shows the loss, on a simulated link.
