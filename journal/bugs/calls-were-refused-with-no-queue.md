# Calls were refused with no queue, and an overload could keep itself going

2027-01-10

**How it showed.** A calm `grid` on nine cheap machines had 1.6 to 11% of its calls refused, and up to 18% on an aged state. A review of the design then put the controller before a modelled group of unlimited capacity.
With waits of 130 ms and stalls of 0.6 s it refused 7%. After one stall of 2.5 s it refused 30% for good.

**Cause.** The rule went by the whole wait, and learnt the group's own delay only while under 64 calls waited, which a loaded replica never has. So any wait over 110 ms passed for a queue, and the offered rate for the capacity.
In an overload a call's age came off a budget that had no room for it, and those refusals prolonged the overload.

**Fix.** [The queues themselves are timed](../clients/refuse-only-for-a-queue.md), and nothing is refused unless one stands.

**Test.** `TestALoadUnderTheCapacityIsNotRefusedForLong` and `TestEveryOverloadEnds`. The earlier rule fails 50 and 16 of their 150 scenes each.
