# A gateway stayed on a slow replica until its clients had left

2027-01-10

**How it showed.** On separate machines, a burst of writes took one replica's batches to 800 ms, and the others' to 230. It refused most renewals. Its two gateways stayed for over 20 s, and lost 10,000 clients each.

**Cause.** A gateway left only a replica that was silent, or that lagged by its own account. This one applied the log in time, on a machine that had lost a core to its host.

**Fix.** A replica's standing says what its latest batches took. After half a second above 200 ms, the gateway looks at one other, and again whenever the slowness has lasted half as long again. It moves if its own takes twice as long, and spreading never takes it to such a replica.
To link to all at once would find one sooner, but would cost a thin link eight handshakes whenever the whole group is busy.

**Test.** `TestGatewaysLeaveASlowReplicaAndStayAway` and `TestAGatewayStaysAndLooksSeldomIfAllAreSlow`.

**Cost.** A replica that is slow only under load looks quick once it has been left, so a gateway may try it again every few tens of seconds.
