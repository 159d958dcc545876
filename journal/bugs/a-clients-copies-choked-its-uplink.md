# A client's copies choked its uplink

2027-01-06

**How it showed.** An independent tester of the clients shaped the link from our client to 1 Mbit/s. A put of 1.4 MB, which needs 12 s, was not done after
90 s. Nor were 2,000 puts of 1 KB after 45 s. A client that wrote 2 MB lost its own lock meanwhile.

**Cause.** The client knew when a reply was [still arriving](large-replies-never-crossed-a-thin-link.md), but not when requests were still leaving. So it
copied them to the other replicas, over the same link, and closed each connection as silent before its copy was through. Renewals waited behind them.

**Fix.** The client counts the bytes that its socket has got rid of. While bytes that have waited a quarter of a second keep leaving, the connection is not
dead, no call on it is copied, and renewals overtake by another replica. A move to another replica takes along the calls that have not left, and a
connection that only repeats home's slow traffic is closed. On one machine the two cases now take 12 s and 19 s, as they do with no copies, and the lock is kept.

**Test.** `TestWritesAndRenewalsCrossAThinUplink`, in `client`.

**Cost.** If only one replica's link is thin, a client that notices that before its first copy stays there until a call has used three quarters of its time,
and a large call stays to its end; if it fails, [the next goes elsewhere](a-client-never-left-a-home-with-a-thin-link.md).
A replica that fails during a slow upload is left up to 2 s later. Outside Linux, or over a `Dial` that hides the
socket, bytes in the kernel count as having left.
