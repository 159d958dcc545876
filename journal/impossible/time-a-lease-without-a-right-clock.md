# No rule times a lease without a right clock, or knows when an outage began

2027-01-09

**Problem.** A lease ends early if all clocks run fast. And up to 0.75 s of each outage counts against a lease, so a run of outages can end it.

**How we knew.** If all clocks run at twice the speed, the replicas see what they would see if the client were half as fast. One client must keep its lease, and the other lose it.
If only a majority's do, they see what they would if the rest were slow.

A group that serves for a moment every few seconds, and gets no renewal, likewise sees the same whether the holder is dead or has missed each moment.

**Options.** *Follow the slowest clock without a bound.* One stopped clock would then keep every dead client's lock for good. *Take back the time since the last claim that was answered.*
We [built that](../storage/a-replicas-own-claims-buy-a-leases-time.md), and in a slow group a lease of 8 s did not end in ten minutes.

**Choice.** The timers [follow the slowest clock](../bugs/fast-clocks-outvoted-a-right-one.md) down to half their speed. The 0.75 s stay. They are time that has really passed, so no lease ends before its TTL for them.

**Wrong guesses.** That nothing could be done about a fast majority.

The expected failure is `TestKnownBugClocksThatAllRunFastEndALeaseEarly`.
