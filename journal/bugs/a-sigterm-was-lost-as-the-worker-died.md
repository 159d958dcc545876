# A SIGTERM was lost if it came as the worker died

2027-01-06

**How it showed.** The review of disks sent 120 signals to supervisors. One SIGTERM was ignored, and the replica went on.

**Cause.** When its worker dies, the supervisor looks for a signal and then executes itself afresh. A signal that the runtime had
caught, but not yet delivered, vanished with the old program.

**Fix.** The supervisor stops catching signals before it looks. That waits for those on their way, and a later one ends the process.

**Test.** `TestStopThatComesAsTheWorkerDiesIsNotLost`.
