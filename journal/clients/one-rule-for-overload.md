# One rule for overload: a call's age, and the work ahead of it, must fit a budget

2027-01-09

*Since then* this rule has been [replaced](refuse-only-for-a-queue.md). Before that, [the drains changed](drain-a-third-of-the-queue.md), and that page has later runs. The 69% and 76% below were single runs, and did not hold.

**Problem.** Offered twice its peak by hasty clients, a group answered under 1% of that peak within 300 ms. After a stall of 5 s at 90% of its peak it did not come back in 17 s.
We had [blamed the rig](../results/2027-01-08-after-all-nine-are-starved.md). But the server collapses by itself: the real queue is in the sockets, where no call had an age, and [the last rule's model](bear-a-queue-until-it-lasts.md) had no sockets.

**How we knew.** A tester put three replicas on one core, with a wire that kept time. They answered 14,000 calls a second while clients were served 3,000. The rest were copies, or had been given up.
A trial that refused old calls ended that collapse. We then gave the model sockets, a loop that shares the processor with the group, and clients that copy and retry.

**Options.** These are runs of that model, with one replica, before the two changes [below](#two-later-changes). The first four columns are the percentage of what is possible that was served within 300 ms, and then that of renewals. *Dear* is 1.5 times the peak, where a refusal costs 30% of a call.
The next are the seconds until 99% are well after a pause of 5 s at 90% of the peak, where a refusal costs 10% and 15%; and after an outage that leaves the group slow.

| | twice the peak | three times | dear | others beside a flood | pause | slow | failed after 2 s at a fifth of the peak |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **chosen** | 98 / 100 | 96 / 93 | 96 / 100 | 100 / 100 | 2.8; 4.1 | 4.5 | 0 |
| a call has no age | 98 / 100 | 96 / 92 | **0 / 0** | 100 / 100 | 3.9; **8.4** | 4.4 | **1,112** |
| the budget is always long | **13 / 11** | **21 / 17** | **0 / 0** | **8 / 15** | 4.1; 9.2 | over 21 | 0 |
| every refusal invites a retry | **12 / 18** | **5 / 5** | **0 / 0** | 100 / 100 | **over 19** | 8.7 | 0 |
| the first refusals begin an overload | 98 / 100 | 96 / 93 | 95 / 100 | 100 / 100 | 2.1; 3.4 | 4.5 | **1,680** |
| a full queue begins it no sooner than old calls do | 98 / 100 | 96 / 93 | 82 / 88 | 100 / 100 | 3.0; 4.8 | 4.5 | 0 |
| the queue is never drained to measure the delay | 97 / 100 | 97 / 97 | 96 / 100 | 100 / 100 | 2.8; 4.1 | **over 21** | 0 |
| renewals are like other calls | 98 / **44** | 98 / **27** | 95 / **50** | 100 / 100 | 2.6; 3.4 | 0.3 | 0 |
| a client's own calls count no more than others' | 98 / 100 | 96 / 93 | 96 / 100 | **47** / 100 | 2.8; 4.1 | 4.5 | 0 |

**Choice.** Package `admission`, which is pure. A call is admitted if its age, and the time to serve those ahead of it, fit a budget of 1 s. After refusals for 1.5 s, or a quarter of that with a full queue, the budget is 150 ms and refusals are final.
Both budgets grow with the group's own delay. Renewals have a room of their own, and no age shuts them out. A client's own calls count again in part, as in a switch's shared buffer, so nobody has to be named as a flood.

**Wrong guesses.** That the group's own delay could be inferred while calls queue. By Little's law a slow group and a full one look the same. Letting the guess sink throttled a group of 215 ms to a quarter of its load for ever.
Raising it when waits stayed long mistook a queue of renewals for delay, and three times the peak then served nothing in time. So, as in BBR, the queue is drained now and then, but only while waits are long.

## Two later changes

**The queue is the group's, and not a replica's.** A real run showed a delay of 534 ms, measured with a drained queue. Those few calls had waited behind other replicas'. In a model with several replicas, each then raised its budget in turn.
Now only the end of a drain can raise the delay in an overload, and all replicas drain at about the same time, since they see the same waits.

| nine replicas in the model | twice the peak | three times | twice, with jitter | twice, with a delay of 100 ms |
| --- | --- | --- | --- | --- |
| each measures alone | 98 / 100 | **18 / 14** | **16 / 13** | 63 / 62 |
| all drain together | 97 / 100 | 96 / 88 | 83 / 89 | 97 / 99 |

**Stale sockets are read last.** In real runs at twice the peak, the loop stayed 4 to 8 s behind while it refused everything: a late refusal comes after four copies. Now a connection whose bytes are over 300 ms old joins the line of bulky ones,
and those that have caught up are refused at once, which stops their copies. These are the model's percentages of the peak that were prompt, at twice the peak after a pause of 3 s:

| a refusal costs | 10% | 15% | 20% | 25% |
| --- | --- | --- | --- | --- |
| all are read in turn | 85 | 57 | 0 | 0 |
| stale ones last | 85 | 66 | 38 | 16 |

If the fresh calls were served meanwhile, and not refused, a pause at 90% of the peak took 6.8 s to pass, against 4.7.

## On the rig

Single runs of `bench/measure --small --group-cores 1`, with 3,000 hasty clients, 20 MB, no caps on disks, and windows of 8 to 21 s. The machine had other work, which halved the peak at times. Earlier runs are left out, in most of which it starved the generator.

| | `00e228b` | this rule |
| --- | --- | --- |
| five replicas: the peak, ops/s | 19,000 | 18,800 |
| twice that: served within 300 ms, of the peak; of renewals | 60%; 65% | 76%; 67% |
| a stall of 5 s at 90%: 99% are served, and are prompt | over 13 s | 6.5 s, and 8.5 |
| three replicas: the peak | 22,800 | 28,900 |
| twice that | 4%; 4% | 69%; 63% |
| p99 at 40% of the peak | 98 ms | 76 ms |
| the stall, with the wire over 100 ms late and the generator 1.2 to 1.4 s | over 13 s | **over 13 s** |

**The aims of 80%, and of 5 s, are not met, and a third of the renewals fail,** which the model does not show. We guessed that the benchmark's stand-ins, which share a name, were taken for a flood.
But with a client's own renewals counting for an eighth as much, 59% were prompt. A refusal also ends its stream, with the renewals behind it. Three times the peak was not measured.

## A second round

2027-01-10. A review put back the checks that this rule had dropped, and two bugs came out: [a flood shut others out](../bugs/a-flood-that-was-admitted-shut-others-out.md),
and [a stall was taken for the delay](../bugs/a-stall-was-taken-for-the-groups-delay.md). Then we traced the controller on the rig.

**Renewals were refused by their age.** A lap of the loop took 100 ms, a call's age is a bound of up to twice that, and at 200 ms a renewal's room was gone. Now that takes 450 ms.
They were also refused in each drain, where they now keep 100 ms of room, and in an outage, where they now all wait.

**A calm queue of a second was too long.** Once waits pass 500 ms, package `access` holds every call for a look at the revocations. Refusals then came in fits, and an overload took 2 to 3 s to begin, in which all clients copied or dialled.
Now a queue may take 370 ms beyond the delay, as in `00e228b`, and only a call's age may take the rest of the second. So a closed loop that waits 600 ms is overloaded again, as it was there.

These are the model's percentages over the first 20 s of twice the peak, each with the changes above it. The last column is for a group with a delay of 100 ms.

| | prompt, of what is possible | failed renewals, of all calls | far: renewals prompt, after 6 s |
| --- | --- | --- | --- |
| the first round | 88 | not taken | 93 |
| renewals keep some room in a drain | 88 | 1.9 | 98.8 |
| the shorter calm queue, and a drain raises the delay only if waits did not fall | 92 | 0.9 | 99.3 |
| that queue for renewals too | 93 | 0.9 | 99.3 |
| **a budget of 7/4 of the delay, not twice** | 93 | 0.9 | 100 |

What failed, in the model:

- **Renewals that no drain touches.** At three times the peak their own queue was taken for the delay, and under 10% was prompt.
- **Refusals of renewals that invite a retry during a drain.** Prompt calls fell from 88% to 84%, and with nine replicas and jitter from 78% to 64%.
- **Beginning an overload when the queue keeps growing,** which would spare closed loops. It gained as much as the shorter queue, but failed 20,000 calls of a group that had only become slower.

We did not hold refused renewals. A hasty client copies one that is held, and only a final refusal stops its copies.

**What a refusal costs.** With three replicas on one core, about 12 µs, against 50 for an answer. Reading a call and writing its refusal take 1.3 µs of that in a backlog, in plain text. Most of the rest is the kernel's work on packets, and TLS.
After a stall, five replicas on one core took 3.3 s to refuse their backlog. The loops had 37% of the core, arriving packets 24% (which overlaps), and the group 34% for the few calls that pass at any age.

## More that failed

- **A budget that eases from 150 to 250 ms as an overload ends.** It changed nothing, or made 1.02 times the peak worse: 69% against 78%.
- **A long budget of 700 ms.** A closed loop that waits 800 ms was then refused, asked again at once, and lost half of its throughput.
- **Room for two seconds of renewals, and a delay that is timed by a batch's first call.** A pause then took 7.4 s to pass, and not 4.0: the dead renewals came first, and were taken for delay.
- **Old renewals with their whole room in an overload.** They took the processor from the loop, and 1.3 times the peak served nothing in time.

## What it replaced, and what stays

Gone are the scaling by unread time, the count of held and of expected requests, the ration in an outage, the allowance for a cold store, the search for floods, and the flags that let a request past the limit.
The batcher judges a request as it is submitted. etcd's API and HTTP ask the same question at a call's headers, which changes nothing unless the answer is no.
The program is longer all the same: by 99 lines at first, of which 76 measure ages, and by 48 more with the later changes.

- **A call's age** in gRPC is an upper bound, from when the loop last found its socket empty. In HTTP it is the kernel's. A call that is decoded on a goroutine is judged by its age only at its headers, or a large one could never pass on a slow machine.
- **The slow start of costly writes** (`window.go`) stays. It refuses nothing, and the rule cannot see what a write costs: beside cheap calls, the capacity stays high while a hundred costly writes all time out.
- **The ration of cold keys** stays, since one limit would refuse the warm ones too. So does the **measure of lag**, which also moves watches.
  A replica that lags now sends calls away only if it takes twice as long as an overloaded peer would, and never for that alone a renewal.

## What it does not cure

- Clients that take no refusal for final. In the model, twice the peak then serves 31% in time. A closed loop that waits for over 400 ms does the same.
- A load whose copies cannot even be refused: four times the peak, where a refusal costs 24%, had not ended 6 s after the load fell.
- Where a whole number of copies just fills the group, as two do at half of its peak, the queue neither grows nor drains. Calls are answered, but late: for 16 s in one run.
- At 1.02 times the peak the overload ends and begins again, and 77% are prompt.
- At three times the peak, where renewals alone nearly fill the group, 4 to 5% of them are refused.
- Refusing is not free. If a refusal costs 15% of a call, three times the peak leaves time for 65% of the peak at most.
