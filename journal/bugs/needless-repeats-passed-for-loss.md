# Needless repeats passed for loss

2027-01-10

**How it showed.** A tester dropped 5% of the packets between three replicas for 8 s. A minute later their sockets still sent a packet again after 24 ms. Under a light load they did so in vain, took that for loss, and went back to BBR on a clean link.

**Cause.** Linux lets a connection's wait sink to a lower floor, but does not lift it to a higher one. A delayed acknowledgement then outlasts the wait, and each repeat counted as a loss.

**Fix.** A repeat that the peer reports as a duplicate is taken off the count.

**What is left.** The wait stays short until the connection ends, which costs a duplicate packet when an acknowledgement is delayed. Only a new connection would lengthen it. But a link drops its queue as it reconnects,
and a request is forwarded only once, so clients would get unknown outcomes just after each loss had ended. On a far link the silence would also cost an election. We judged that worse than the duplicates.

**Test.** `TestRepeatsThatWereNeedlessAreNoLoss`, on a model of the socket.
