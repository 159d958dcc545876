# The stragglers of a wave lost their leases while time ran

2027-01-10

**How it showed.** With 200,000 controllers behind twelve gateways on separate machines, two runs lost 1,052 and 1,599 leases. We first blamed their power cuts.
But the replicas' samples show no loss in those: time stood still, as it should. All were lost in the checks after the run, which change every setpoint at once.
In the second run, two gateways then lost 10,000 clients each within eight seconds. Most were back at once, but the other gateways filled up, and some controllers backed off for over 30 s.

**Cause.** [The rule](../storage/time-stands-still-while-many-holders-are-missing.md) counted the holders that were overdue at one time, and wanted one in 32. A tenth of the fleet was late, but seldom so many at once.

**Fix.** A holder also counts until its next renewal if its last one was overdue. While many do, the spell waits for whoever has not renewed since the last of them came back.
We did not count gateways' refusals, which would need a signal from each place, and would miss a full replica or a dead router.

**Test.** `TestTheStragglersOfAWaveAreWaitedFor`, with the mutant `sp7`.

**Cost.** A hiccup that makes one holder in 32 late can now delay a dead client's lock by up to a minute, if it dies at about that time.
