# The processes of a `keelhaul bench` that was killed ran on

2027-01-10

**How it showed.** A tester killed a run with `--processes`. Its load stayed on the group until the run's time was up.

**Cause.** The command ended its children when its context ended, which a process that is killed never sees.

**Fix.** On Linux the kernel ends them with their parent. Elsewhere they still run on.

**Test.** `TestTheProcessesOfABenchEndWithIt` kills the command in its measured window.
