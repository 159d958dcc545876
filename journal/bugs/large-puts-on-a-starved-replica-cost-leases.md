# Large puts on a starved replica cost leases

2027-01-07

**How it showed.** An independent tester of the promises saw 4 of 20 leases of 5 s end once, though stock clients were renewing them. Another made it repeat, with the whole group and three busy loops on one core, and 90 puts
of 1.4 MB at a time through the follower that took the renewals. Leases were lost in 17 runs of 40, and in 14 of 40 at `052cb5e`. With five busy loops the newer program lost more of them, about 17 of 20 against 9, in noisy runs.
None was lost without the busy loops, or without the puts.

**Cause.** Not fully known. That follower stalls for seconds while the group serves, so the clients get no answer for a whole TTL, and give up. No lease was seen to end before its TTL.

**Fix.** None has been tried. Clients with three endpoints lost far fewer.

**Test.** None: it takes a starved machine.
