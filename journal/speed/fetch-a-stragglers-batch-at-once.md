# A straggler's batch is fetched at once, and the leader does not hold it back

2027-01-08

**Problem.** Four replicas of nine, with the leader, lost 5% of their peers' packets for 4 s, and 9.6% of a run of 12 s failed. Cutting the same four off does less harm.

**How we knew.** From a new scenario of the rig, `lossy`. The healthy five's batches waited 170 to 310 ms. With such loss TCP carries about what a link needs, so each of a victim's links is late by its own 50 to 300 ms.
All five must store each entry, and a follower asked for a batch only once its log had stopped.

**Options.** We built three changes (*consensus: hold a late seat's batches, and split a long gap*), and then took two out, one at a time. Each cell is one run at 50,000 ops/s.

- *Ask:* a follower does not wait for a straggler's batch.
- *Hold:* each heartbeat tells the leader which batches have arrived. It orders a late seat's only once a prompt majority has it.
- *Smooth:* a straggler's score goes by a moving average of the delay.

| victims | changes | failed | sent again | the five's batches in their worst second, ms | new leader after, s |
| --- | --- | --- | --- | --- | --- |
| four followers | all three | 0.00% | 19,700 | 70 | |
| | without *hold* | 0.00% | 19,300 | 57 | |
| the leader and three | none, and before [the repairs' changes](keep-the-log-for-a-replica-that-is-away.md) | 9.6% | 63,100 | 313 | 3.6 |
| | all three | 2.3% | 74,400 | 418 | 2.0 |
| | without *smooth* | 0.01% | 45,900 | 196 | 1.0 |

**Choice.** Only *ask*. In the simulator it takes the longest wait at a healthy replica from 69 ms to 30. *Hold* gained nothing, and *smooth* delayed the election.

**Wrong guesses.** That the victims' batches did the harm. Nearly all of it is done while one of them leads. Also that a lossy link would show as silences: it has a queue.

**Still open.** A leader gives way only when each of the five has found it late, so its best link decides. Followers could take each other's word, but machines that are all short of processors already change leaders too often.

A victim that is far behind asks for the same batches many times, and the copies took over 6 s to drain. We tried dropping replies that would queue. With five replicas they then caught up in 6.8 s, against 3.4.

**Worse runs,** with only *ask*. In a run of 60 s, of which the host took 5.7%, the leader gave way after 3.3 s, and to another victim, which was then left alone for 5 s. 11% failed.
With four starved replicas 16% of a run of 12 s failed, where an earlier build had lost under 0.01%. The five's links filled with clients' copies, and stayed full for 4 s after the fault.

Starved replicas still get every batch, so the five's links carry 85 Mbit/s in the second in which the clients move. Little more tips them over. These variants ran in turns, for 12 s each.

| four starved | failed, in three runs |
| --- | --- |
| as it is | 25% (the host took 0.7%), 0.19%, 0.05% |
| admission bears a queue of 120 ms, and not 350 | 0.00%, 0.00%, 0.05% |
| without *ask*, and a replica that lags sends no clients away | 0.15%, 0.00%, 0.00% |
| stragglers get no batches while a batch takes over 64 ms | 0.00% (the host took 3%), 0.00%, 0.00% |

Three runs cannot tell which change made the collapse possible. Only the last variant failed no request by refusing it, and its victims served after 2 to 4 s, against under 1.
Where all machines are slow it might keep a replica behind for good.

**Since then.** That variant [goes by the usual latency](stragglers-get-no-batches-in-trouble.md), and a leader [seldom gives way to another victim](choose-a-successor-by-its-record.md).
