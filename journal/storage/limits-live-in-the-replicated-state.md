# Limits that decide a request's outcome live in the replicated state

2027-01-04

**Problem.** `quota` and `history` went from each replica's configuration straight into `Apply`. They were inputs to the
state machine that the log did not hold, so a replay could differ from the first run.

**How we knew.** A test against three real replicas. With a quota of 1 KiB a put was refused, and the next was confirmed
at revision 2. After a restart with a larger quota the refused put was there, and the confirmed key had revision 3, in
the same epoch. The two replicas with the new quota agreed, so the seal did not help.

**Options.** (1) Refuse to start on a changed setting. That would make the quota permanent. (2) Have the leader put its
own setting into each entry. The quota would then change with each election while a new setting is rolled out. (3) Keep
the settings in the state, and let each replica vote for its own, as it does for the expiry of a lease.

**Choice.** The third. A majority of equal votes adopts the settings. A replica votes only while the state does not
record its settings, so a replica that stays different does not keep an idle log growing. The price is that a new group
has the defaults for its first moments.

**Wrong guesses.** Our first test of the limits on a batch (below) was wrong. It sent 100 MiB of write replies through
one session, and expected every reply. A stream holds 32 MiB and a session remembers 16, so the client rightly said that
63 outcomes were unknown. The test now uses 25 sessions.

## A request was bounded, but a batch of requests was not

One etcd client sent 2,048 ranges of 16 MB each at once, for 12 s, while another made a small put every 100 ms. The
three replicas and the clients shared three cores with four fuzzers, so the times say little.

| | before | after |
| --- | --- | --- |
| as reads | the worker was replaced; 0 of 4 small puts worked; peak 1,534 MiB | nothing replaced; 14 of 14; 608 MiB |
| in write transactions | all three were replaced, and were not serving when we stopped looking; 0 of 4; 2,114 MiB | nothing replaced; 28 of 30; 858 MiB |

Most of the wide requests still time out, since 32 GB of replies cannot be produced in 12 s.

An entry now has a budget of work and of bytes. Refusing everything past the budget would let one client starve lease
renewals. So later requests get a small allowance instead, and only those that exceed it are rolled back, with
`ERROR_BUSY`. A session does not remember that answer. Reads have one budget for each tick: hundreds of read batches can
wait in the state machine's mailbox together, and a budget for each batch would bound nothing.

The watchdog was half of the trouble. It saw the state machine only at ticks, which come after the mailbox has been
worked through. So a mailbox of costly entries looked like a hang, in each worker that replayed them. Each applied entry
now counts as a sign of life.

## A full disk looked like an election

With two of three disks full, every replica said "there is no leader", and writes timed out. Only the logs of those two
replicas told why. A replica's status now says whether its disk has stalled. When that leaves no majority, all replicas
name the disks, and refuse writes at once.
