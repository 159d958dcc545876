# Behind a far gateway, Python and C never got a lock that they waited for

2027-01-10

**How it showed.** A tester of the clients put two gateways 600 ms from a group that had once had a blackout. A waiter in Python or C got the lock in 0 of 4 turns, and held it up meanwhile. At the replicas, over the same path, it got it in 4 of 4.

**Cause.** A gateway runs a queue's steps itself, and each crosses the link. After any blackout, a poll that took up its place and won needed seven in a row: 4.2 s, where the client waits 3.3 s and then begins again elsewhere.

**Fix.** A poll reads the last loss and its grace once, before it joins, and uses that for as long as the epoch lasts. It now takes four steps, and the waiter got the lock in 4 of 4 turns in both languages.

**Test.** `TestAPollThatWinsAfterALossTakesFourSteps`.

**What is left.** A lock's time counts from when the winning call was sent, so with a TTL of 5 s or less such a client can be told that it has lost the lock just after it has won. The cure is to make a poll one operation of the state machine.
`TestKnownBugALockWithAShortTTLIsSpentOnArrivalBehindAFarGateway` shows it.
