# The supervisor and the worker replace each other

2027-01-04

**Problem.** Random bytes in a Go process can crash it or hang it, so a second process, the *supervisor*, must replace
the *worker* that runs the replica. But the supervisor's memory is no safer. And two requirements conflict: `kill -9` of
`serve` must end the worker at once, even a stopped worker, while a *crash* of the supervisor should not end the
replica.

**How we knew.** Not recorded. The design was then tested with random writes into the supervisor's memory.

**Options.** (1) The worker watches for its supervisor's death. It could not act while stopped or hung, and would keep
its ports and its lock. (2) The kernel kills the worker when the supervisor dies (`PR_SET_PDEATHSIG`), and a crash of
the supervisor is turned into a hang, which the worker can repair. (3) As well, the supervisor executes itself afresh on
a timer. Each time would open a moment in which SIGTERM is not handled.

**Choice.** The second. After 100 random writes into the supervisor the replica was down in 0 or 2 of 20 trials, and
after 10,000 in 7 or 8. With no damage, a killed worker's successor answered after about 25 ms (the median).

**Wrong guesses.** We had guessed that every crash goes through the Go runtime's report. It does not. In 60 further
trials, 16 of the 17 failures were a death by SIGSEGV, nearly all with no output, presumably because the signal handler
itself faulted. To the kernel that is the same as `kill -9`. In all 17, `serve` had exited with a failure and had not
hung, so a service manager would restart it. Run it under a service manager. Under systemd it also feeds the watchdog.

## The design

- **A crash becomes a hang.** The runtime copies its crash report into a pipe that is already full, and blocks there.
  The worker hears no more beats, starts a new supervisor in the same process group, and kills the old one. The new
  supervisor has a new process id.
- **When a worker ends, the supervisor first executes itself afresh,** from arguments laid out earlier in read-only
  memory. Damage goes unnoticed until the damaged code or data is used, and starting a process runs a lot of code at the
  one moment when no worker is watching. For the same reason the supervisor does not collect garbage.
- **Silence is counted in ticks that the process has run,** so a pause of both processes is invisible to both.

## What it withstands

Random 8-byte writes over the supervisor's resident writable pages, with a stand-in for the worker, 20 trials each, on a
busy machine. Then the worker was killed, to see if anything still supervised.

| writes | worker killed | same supervisor | a new supervisor | replica down |
| --- | --- | --- | --- | --- |
| 0 | after 7 s | 20 | 0 | 0 |
| 100 | after 7 s | 19 | 1 | 0 |
| 1,000 | after 7 s | 15 | 0 | 5 |
| 10,000 | after 7 s | 1 | 11 | 8 |
| 100 | at once | 18 | 0 | 2 |
| 1,000 | at once | 13 | 0 | 7 |
| 10,000 | at once | 0 | 13 | 7 |

## The lock

The lock is on the data directory itself, and not on a file in it that could be deleted alone. It is taken again within
a tick if the directory is replaced. A new process waits 3 s for the lock and the ports before it refuses to start,
because a killed replica frees them only after its memory.

**Since then.** The supervisor also [judges the worker's memory](the-supervisor-judges-the-workers-memory.md). And its
beat had a bug: each signal restarted the wait for the next tick. A worker that was stopped and resumed ten times a
second caused that many signals, heard no beat, and killed a sound supervisor. The wait now has a deadline.
