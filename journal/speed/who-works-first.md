# The state machine comes before the checkpointer, and a replica that lags sends its requests on

2027-01-10

**Problem.** On nine separate cheap machines `grid` at 50,000 ops/s had a p50 of 84 to 120 ms and a p99 of 290 to 430. The limit is 37, and the target 120. And two machines that lost half of their cores once cost a third of the load.

**How we knew.** [A trial build](who-works-first.patch) timed each stage on every replica. These are means over nine replicas and 30 s, with `GOMAXPROCS=2` on three virtual cores.

| stage | ms | of which |
| --- | --- | --- |
| in the socket, at most | 8 | |
| a batch gathers, for its first call | 14 | a round takes 18 |
| it is sent, until its entry is here | 31 | two hops take 10. The rest is the leader's next round, and its late turns. |
| the entry is applied and stored | 22 | applying takes 9, and a write with its two syncs 5. Both wait for a processor, and applying for the entries before. |
| a majority's seal | 9 | one hop takes 5 |
| the reply is written | 4 | |
| a batch of writes, from its first call to its answer | 77 | a batch of reads takes 60 |

The state machine had work for 68% of the time, though its processor time was 45%: the kernel and the host take its core. A checkpoint, every 22 s on all nine at once, tipped it over for 4 s.
And the clients of the slowest machine waited for its own state machine, until that was 32 entries behind, which is half a second.

**Options.** Each switch was on in half of a run's turns of 4 s, independently of the others. A cell is what it did to a batch's mean wait, in ms. In the first run that mean was 86.
In the other two it was 150, on slower machines or older files, and calls were refused. Waits come in spells, so a figure under 15 says little.

| switch | first run | second | third |
| --- | --- | --- | --- |
| **the checkpointer waits up to 20 ms for the state machine, before each step** | -23 | | -23 |
| **forward when behind by half of a batch's wait** | | | -7 |
| forward when 3 entries behind | | 0 | |
| the state machine and the checkpointer yield before each piece of mail, or step | +18 | | |
| they yield every 0.5 ms | | +94 | +96 |
| so does the clients' loop | | +33 | |
| the store's scrub runs when there is no mail | | | +35 |
| four processors for Go | +12 | -78 | |
| no thread of low priority | -1 | | |
| no `SCHED_BATCH` | +16 | -37 | |
| rounds are not stretched | -2 | +6 | +22 |
| the node polls its peers every millisecond | | +1 | |
| no scrub of the log, which is a promise | -15 | | |

In the second run four processors mostly undid the harm of yielding. In the first, the checkpointer's waiting took the clients' p99 from 495 ms to 303. Forwarding helps only the slowest machines' clients, so the mean hides it.

**Choice.** The two in bold. The checkpointer waits only if Go has under four processors, and not while its save is late or a peer is asking it for blobs. [The thread of low priority](background-work-gives-way.md) stays for the other cases.
A replica forwards [only to those in front](../bugs/a-laggard-forwarded-to-one-that-lagged-less.md). And if it is starved and half a second behind, its state machine rests four fifths of the time, since its clients' loop had got two or three turns a second.

**Wrong guesses.**

- That the node and the log writer needed priority. In Go's trace they were ready and had no processor for half of the time, behind runs of the state machine of 6 ms. Yielding did store an entry up to 10 ms sooner. But it sent the state machine to the back of the queue, and that is what requests wait for.
- That the log's syncs wait behind checkpoints. The disks were a fifth busy.
- That a process is starved if its ticks are 8 ms late. Busy cheap machines have that, and one that rested fell from 0.4 s behind to 3. The bar is now 20 ms.
- That a p99 of 479 was the group's. One of the load's six machines was starved, and the other five saw 291 to 295.

## On one machine

Nine replicas had two cores each, `GOMAXPROCS=2`, 1 GB and the usual caps. Busy loops of real-time priority took 30% of each core, in bursts. After 25 s further loops took up to 75% from one replica and 55% from another, one of which led.
Each cell is one run, in turns.

| | without these changes | with them |
| --- | --- | --- |
| calm: p50, p99, ms | no result; 62, 124; 65, 135 | 66, 139; 61, 119; 59, 102 |
| two are slow: p99 | no result; 393; 368 | failed; 339; 307 |
| over 300 ms | no result; 2.5%; 1.2% | 52%; 1.4%; 1.1% |
| failed | no result; 0.009%; none | **35%;** none; none |
| elections | no result; 1; 1 | 2; 1; 1 |

The first run without them was cut off at its time limit, and had probably collapsed too. In the first with them the load itself ran 4 s late, and over half of what failed was never sent. We do not know which gave way first.
A starved leader handed over in each run that has a result.

Three replicas had one core each, and one of them lost 75% of it, at 14,000 ops/s for 22 s. Calls that went to a second replica after 300 ms: 8,710 before, 5,774 with forwarding and the checkpointer's waiting, and 3,825 with rests too, at the earlier bar.
With 82% lost, at 12,000 ops/s for 20 s and at the present bar, rests alone gave 4,986, 5,414 and 3,359, against 54,714, 5,465 and 3,852 without, in turns. The run of 54,714 collapsed while the host took a tenth of the cores. So their gain is small, and p99 stayed near 355.

## What stands in the way

**Both targets are missed, or not shown.** With these changes and the new rule for overload, the separate machines had a p50 of 112 ms and a p99 of 323, with none failed in 46 s, while their hosts took 0.4 of a core.
That was not in turns with the earlier program, and no run of ten minutes was made for this page.

- A request waits for two rounds before its entry exists, and rounds are long because a seal is slow. So the median alone is 80 ms or more.
- The state machine has work for 70 to 80% of the time. A quarter of that is the scrub and reads, which no other goroutine can do.
- On older files the live heap was 850 MB. The bound on memory then left room for 2.5 s of garbage, against 8 s at first. In the first run, a second with a collection had a slowest batch of 258 ms, against 194 for all seconds.
- Once waits pass 300 ms, clients send copies, whose packets take the cores.
