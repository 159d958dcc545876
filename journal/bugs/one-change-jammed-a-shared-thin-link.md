# One change of a key jammed a thin link that followers in Python or C shared

2027-01-10

**How it showed.** A tester of the clients had fifty followers of one key share 128 kbit/s under TLS, of which they used 30% while idle. After one write the link stayed full, and a minute later 39 in Python and 32 in C still lacked the value.
With 30 controllers on 256 kbit/s, a rolling restart cost 2 and 13 of their leases of 10 s. That half is **still open**.

**Cause.** All followers read at once, which takes the link 3 s. After 1 s a read closed its connection, ended its client's watch, and began a handshake elsewhere. That was given up after a fixed time too, so handshakes that nobody finished kept the link full.

**Fix.** One connection cannot tell a full link from a replica that hangs. The next one can: on a full link it is slower to open than the client's quickest has been.

- That delay, less 0.1 s and times 20, is a *grace* of up to 30 s, for which a silence is borne. The new connection has it. For 30 s, or until the next handshake, so do the client's watches, and its other calls up to half of their time.
- A follower's read stays open when the call moves on, as a renewal does. If TCP is then slow to connect elsewhere, both wait once for their first attempt before they spend a handshake.
- A call that meets silence ends the watches at that replica only when it has been answered, and not while there is a grace.

| lack the value after 10, 20, 30 and 40 s; one run each, on a busy machine | Python | C |
| --- | --- | --- |
| the grace alone | 43, 30, 21, 7 | 39, 32, 15, 7 |
| and watches that stay | 37, 25, 10, 0 | 30, 18, 2, 0 |
| and a read that stays open | 16, 0, 0, 0 | 15, 3, 0, 0 |
| the same, with 100 on 256 kbit/s | 35, 24, 0, 0 | |

The Go client does not collapse: of fifty, with a heartbeat of 5 s, one lacked the value after 10 s and none after 20 s. Another attempt let a watch wait for two heartbeats. It cleared the link in 10 s, but took 10 s in place of 6 to leave every replica that hangs.

**Test.** `TestASlowHandshakeIsNotThrownAway` and `TestAFollowerKeepsItsSlowReadOpen` in `test/controllers` fail without the fix. `TestACallLeavesAReplicaThatHangsAfterASlowHandshake` guards the limit of half a call's time.
No test fills a real link, so the wait before a handshake was seen only in the runs above.

**Cost.** A replica that hangs within 30 s of a slow handshake is left later, by up to the grace. A handshake can also be slow because a machine is busy, or a replica is over 0.1 s farther away than another. A watch leaves a silent replica one answer later than its client's call.

**Still open.**

- A rolling restart ends connections, so there is no first attempt to keep, and each controller needs two full handshakes in the time that its lease has left. On a starved machine, 2 and 7 of 30 leases were lost with the fix, and 3 and 7 without.
  Resumed sessions, or watches that let renewals connect first, are the next things to try. A replica also seems to ask these clients for a second hello, which costs a round trip.
  Our first runs of this showed a link that stayed two thirds full afterwards, with no more calls than before. The script had put the restarted replicas' own traffic on it.
- A client whose every handshake has been slow has nothing to compare with, and gets little grace. We did not try a fleet that starts at once on such a link.
- Without TLS there is no grace.
