# While its home is at work, a Go client makes one connection at a time, and none in an overload

2027-01-10

**Problem.** 2,000 Go clients that offered twice the peak got at most 30% of that peak within 300 ms, where hasty clients of etcd's API got about 70%.

**How we knew.** We counted the clients' dials by their cause. In the four seconds in which the overload began, scouts began 7,800: each client tried every other replica. Handshakes were still 12% of a replica's profile ten seconds later.
Renewals that were refused meanwhile came back every quarter of a second, at 16,000 a second where 6,250 were new.

**Options.** These are single runs of `bench/measure --small --replicas 5 --group-cores 1 --api keelhaul --times-peak 2` on a busy machine. The peak drifted from 9,800 to 13,400.

| | served, ops/s | within 300 ms | renewals within 300 ms |
| --- | --- | --- | --- |
| before | 8,500 | 3,800 | 27% |
| one dial at a time, none after a final refusal, and longer pauses for renewals | 9,600 | 3,600 | 35% |
| that, and no scout at all, to find the limit | 10,900 | 7,000 | 62% |
| **that ration, with a shorter queue at the server, and refusals before rights are judged** | 12,300 | 10,700 | 89% |

The last run was offered 19,700, and the others 22,000 to 26,800.

**Choice.** The last. If home has answered within a second, a scout waits while another connection is being made. For a second after a final refusal no scout leaves, and those connections are given up.
A silent home is left as quickly as before. A refused renewal pauses for 0.5 to 1 s at first, but never for over a quarter of what its lease has left.

**Wrong guesses.** That the handshakes were the whole cause. The ration alone gained little, since the first final refusal came three seconds after the calls became late. [The server's queue](one-rule-for-overload.md#a-second-round) was too long.

**Not tried.** One dial in five seconds. A client that leaves a starved replica would often find another, and stay there for that long.

Python's and C's clients send no scouts, and were not measured as a fleet.
