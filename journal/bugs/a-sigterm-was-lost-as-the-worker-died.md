# A SIGTERM was lost if it came as the worker died

2027-01-06

**How it showed.** The review of disks sent 120 signals to supervisors. One SIGTERM was ignored, and the replica went on.

**Cause.** When its worker dies, the supervisor looks for a signal and then executes itself afresh. A signal that the runtime had
caught, but not yet delivered, vanished with the old program.

**Fix.** The supervisor stops catching signals before it looks. That waits for those on their way, and a later one ends the process.

**Test.** `TestStopThatComesAsTheWorkerDiesIsNotLost`.

**Again, on 2027-01-10.** That test failed once in the gate, on crowded cores, and not in 5,184 further tries. So this cause is only inferred.
The kernel may have given the signal to a thread that then waited for a processor. The runtime knew nothing of it yet, and the exec ended that thread.
Such a thread has its signals blocked, so the supervisor now waits until none has, within the same second. `TestAnExecWaitsForAThreadThatHasBeenGivenASignal` shows the wait.
