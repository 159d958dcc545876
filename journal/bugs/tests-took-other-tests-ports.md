# Tests of the server took other tests' ports

2027-01-06

**How it showed.** A review of why CI fails by chance found it by reading. It was not seen to happen.

**Cause.** These tests chose single ports at random, among those that groups of real processes claim by the hundred. A port whose
replica was down could be taken by either side.

**Fix.** They claim their ports as those groups do.

**Test.** None shows the race. `TestTakenPortIsAnError` now takes its port itself.
