# A mirror's pieces fit its link

2027-01-10

**Problem.** With pieces of 1 MiB and one call in flight, a long round trip left a busy group's mirror with no cut, and a thin link left it with no base.

**How we knew.** [Testers measured both.](../bugs/a-far-mirror-made-no-cut-under-load.md)

**Options.** Only the last was built.

| option | for and against |
| --- | --- |
| The replica streams pieces. | No round trips, but it must keep a reader's state, and the stream needs its own rules for overload. |
| Several calls for changes are in flight. | Each needs the last one's cursor, so they would read the same changes. |
| Several parts of a base are in flight. | A part could be stored after a later change to its keys, which the files cannot express. |
| The reader says how large a piece may be, and a call may bring a part and a cut. | No new state, and still one call in flight. One large piece holds up a replica for longer. |

**Choice.** Changes get room for 4 MiB for each second that the last call took, which is twice what `grid` writes at 50,000 ops/s. Parts grow or shrink until a call takes 0.8 s, or 3 s while nothing can be restored anyway.
A short round trip keeps them near 1 MiB. A call that times out cuts both to an eighth.

Three replicas, the load, the mirror and a relay that stood for a link of 100 Mbit/s shared four cores of a busy machine. The load was `grid` at 50,000 ops/s, with 20,000 leases. Each figure is of one run.

| | before | after |
| --- | --- | --- |
| longest lag at 400 ms, on 60 MB | no cut while the load ran | 1.4 s |
| a first base of 100 MB at 150 ms | not in 60 s | 21 s, with 54% of the link in use |
| a first base of 1.5 MB at 400 kbit/s, with no load | not in 90 s | 31 s |

At 2 GB and 400 ms those cores served 45,000 ops/s. The lag was about 1.1 s, and once 2.1 s, which was logged. Offered 250,000 ops/s at 10 ms, they served 61,000, and the lag stayed under 0.7 s.

**Wrong guesses.** A later base first began with the size of part at which the first had ended, which cost a lag of over 2 s in the test. Each base now begins small.
