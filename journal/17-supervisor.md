# The supervisor

## The problem

Random bytes in a Go process can crash it or hang it, so something outside must replace it. But the
supervisor's memory is no safer. And two wishes collide: `kill -9` of `serve` must end the worker at
once, even a stopped one, while a *crash* of the supervisor should not end the replica.

## What we chose

- The kernel kills the worker when the supervisor dies (`PR_SET_PDEATHSIG`). A worker that watched
  for this itself could not act while stopped or hung, and would keep its ports and its lock.
- A crash is turned into a hang. The runtime copies its last words into a pipe that is already full,
  and blocks there. The worker hears silence, starts an heir in the same process group, and kills the
  old supervisor. The heir has a new process id.
- When a worker ends, the supervisor first executes itself afresh, from arguments laid out earlier in
  read-only memory. Damage lies unnoticed until the code runs, and starting a process runs a lot of
  code at the one moment when nobody is watching. For the same reason it does not collect garbage.
- Silence is counted in ticks lived, so a pause of both is invisible to both.

We did not make it re-execute on a timer: each time opens a moment in which SIGTERM is not handled.

## What it withstands

Random 8-byte writes over the supervisor's resident writable pages, with a stand-in for the worker,
20 trials each, on a busy machine. Then the worker was killed, to see if anything still supervised.

| writes | worker killed | same supervisor | an heir | replica down |
| --- | --- | --- | --- | --- |
| 0 | after 7 s | 20 | 0 | 0 |
| 100 | after 7 s | 19 | 1 | 0 |
| 1,000 | after 7 s | 15 | 0 | 5 |
| 10,000 | after 7 s | 1 | 11 | 8 |
| 100 | at once | 18 | 0 | 2 |
| 1,000 | at once | 13 | 0 | 7 |
| 10,000 | at once | 0 | 13 | 7 |

With no damage, a killed worker's successor answered after about 25 ms (the median).

We had guessed that every crash goes through the runtime's report. It does not. In 60 further
trials, 16 of the 17 failures were a death by SIGSEGV, nearly all without a word, presumably because
the signal handler itself faulted. To the kernel that is the same as `kill -9`. In all 17 `serve` had
exited with a failure rather than hung, so a service manager would restart it. Run it under one;
under systemd it also feeds the watchdog.

## The lock

The lock is on the data directory itself, not on a file in it that could be deleted alone, and it is
taken again within a tick if the directory is replaced. A new process waits 3 s for the lock and the
ports before it refuses, because a killed replica frees them only after its memory.

**Since then.** The supervisor also [weighs the worker's memory](37-a-collector-that-rots.md). And its beat had a fault:
each signal began the wait for the next tick afresh. A worker that was stopped and resumed ten times a second sent it
that many signals, heard no beat, and killed a sound supervisor. The wait now has a deadline.
