# A lock with a short TTL was spent on arrival behind a far gateway

2027-01-10

**How it showed.** As an expected failure. Behind a gateway 600 ms from its replicas, Python and C lost a lock with a TTL of 5 s or less just after winning it.

**Cause.** A poll that won took four requests, each across the link, and the hold counts from when the poll was sent.

**Fix.** [It takes two](../clients/decide-locks-in-the-state-machine.md). With the two of its first renewal that is 2.4 s on such a link, where it was 3.6 s. These are counted, and not measured.

**Test.** `TestAPollThatWinsAfterALossTakesTwoSteps`.
