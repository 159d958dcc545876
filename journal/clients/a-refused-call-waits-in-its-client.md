# A refused call waits in its client

2027-01-10

*Since then,* `TestAClientAddsLittleToAnOverload` goes on calling until its first 300 calls have ended, and counts again then. To count after every call was too strict: a gap by chance lets a few repeats out that are paid for later,
and one run of 360 passed the limit by one. The calls that still wait when the last new one has been made are not counted.

**Problem.** [A client with no retry to spare](repeat-a-tenth-of-calls-in-an-overload.md) ended a call at its first refusal, though the call had 30 s and the overload might last one.
Yet before an overload had lasted, and for cold keys, Go's client repeated every call five times in a quarter of a second.

**How we knew.** From the code, and from [a model](fleet-model.patch): 120 real Go clients in simulated time, with deadlines of 5 s, before a queue that serves 400 calls a second.
It refuses what would wait over 150 ms, with *soon* for a second and then with *later*. A refusal costs it a tenth of an answer, so at most 89% of its peak can be served at twice the peak, and 78% at three times.
Its cold disk serves 40% of the peak, under a load of 70%. Each scene is followed by 15 s at 70%.

**Options.** For a call that is told *later*, with no retry to spare. The figures are the requests sent for 300 calls, of which half are refused, in 200 to 600 runs of `TestAClientAddsLittleToAnOverload`. Its limit is 333.

| | sent | |
| --- | --- | --- |
| end it, as before | at most 333 | It fails needlessly. |
| wait until there has been no refusal for 1.5 to 3 s, and longer for a call that is refused again | 316 to 347 | Such gaps come by chance. |
| for up to 8 s, as the overload lasts | 316 to 324 | Calls with 5 s then miss its end. |
| for 2.5 to 3.5 s | 315 to 336 | |
| **for 3 to 4 s, and pay afterwards for what a gap lets out** | 316 to 332 | |

For *soon*, in the model, one run each. The figures are what was served within 300 ms, as a share of the peak.

| | twice the peak | three times | twice, for 3 s |
| --- | --- | --- | --- |
| pauses from 8 ms, as before | 78% | 69% | 30% |
| from 64 ms | 80% | 69% | 45% |
| from two usual waits | 80% | 69% | 46% |
| one quick repeat, and then from 250 ms | 80% | 69% | 52% |
| **quick repeats come out of the same ration, and others pause from 500 ms** | 81% | 72% | 59% |

**Choice.** The last of each. The long pause is cut short at the time when the client would leave a replica that only refuses: without that it left after 1.5 s, against a limit of 1.1. Three runs of each client in the model:

| scene | within 300 ms, before; now | requests for a call | calls that failed |
| --- | --- | --- | --- |
| twice the peak, for 30 s | 77 to 78%; 81% | 1.27; 1.17 | 50%; 47% |
| three times | 69%; 71% | 1.25; 1.16 | 68%; 67% |
| twice, for 3 s | 30 to 32%; 56 to 58% | 1.89; 1.55 to 1.60 | 27 to 29%; 17 to 19% |
| a cold disk, for 20 s | 15 to 16%; 36 to 37% | 5.8 to 6.2; 1.10 to 1.15 | 31 to 33%; 21 to 22% |
| twice, from 1,200 clients | 69 to 70%; **57%** | 1.41; 1.49 | 52 to 53%; 50 to 51% |

A call in Python or C has a thread or a caller that waits for it. So it only pauses, for 1.5 to 8 s, and has a last try half a second before its time is up. Those clients were not measured as a fleet.

**What it costs.**
- Clients that call seldom learn of an overload's end only by trying. Their repeats take the place of fresh calls: the last row.
- The backlog leaves after the overload. In the 15 s that followed, 230 to 510 of 4,200 new calls took over 300 ms, against under 10.
- A program that makes calls whatever has become of the earlier ones has more of them waiting. `keelhaul bench` needs `--outstanding` of five seconds' excess, or it sends less than it was asked to.
- If a cold replica refused half of all calls at random, and had no limit, quick repeats would be better: in such a model none failed before, and 22% did now.

**Wrong guesses.** That the time of the lasting overload mattered most. The first second's quick repeats cost more than the ration had saved.

**What stands in the way of 80% at three times the peak.** In the model it is the cost of the refusals themselves, and the tenth that is repeated. On real processes we do not know.
With nine replicas on one core, and the load and the network on another, neither client had anything served within 300 ms, but the load ran 2 to 5 s late. In one run each, 2,300 ops/s were served before and 3,000 with the first choice alone at twice a peak of 2,500; at three times, 1,200 and 2,000.

**Not tried.** A repeat could say that it is one, so that an overloaded replica refuses it first. That would mend the last row, but a caller that waits would then wait for the whole overload.
