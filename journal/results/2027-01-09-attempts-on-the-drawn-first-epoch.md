# Attempts on the drawn first epoch

2027-01-09

An independent tester, a model, tried to break [the drawn first epoch](../bugs/epoch-1-opened-twice-in-silence.md) and [the three waits](../bugs/three-waits-that-other-seeds-showed.md), on an overloaded machine.

## Finds

| what happened | outcome |
| --- | --- |
| The mutant `cg` survived. Its story caught it only if the roll call won a race. | The story now also runs with a disk that always loses. |
| A whole machine went back within the second of its first start, and opened a lower epoch. | Open: a first epoch waits for no clock. The manual now says so. |

## What held

- New groups of 1, 3 and 9 served within 1.4 s, at revision 2, with no reset counted. Locks did not wait, and watches from revision 1 worked, also after a blackout.
- A group of three went back to its first bytes and tickets 14 times, and repeated no epoch. With its landmarks, epoch and index rose all 7 times.
- 4,890 seeds of the simulator.
- `TestHungDiskDoesNotHoldUpAReset` failed in 1 of 4 runs on starved cores, and likewise in 1 of 3 without the change.

## Not tried

A first start with wrong clocks, and the pages of a real Prometheus.
