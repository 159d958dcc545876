# Stragglers get no batches while requests take twice as long as usual

2027-01-08

**Problem.** With four of nine replicas starved under 50,000 ops/s, two runs of four collapsed: 16% and 25% of 12 s failed.

**How we knew.** [From the rig](fetch-a-stragglers-batch-at-once.md). A starved replica still reads its sockets, so it has no backlog and gets every batch.
That is 20 Mbit/s of each sound link, in the second in which the clients move to it.

**Options.** All send a straggler no batches for a while, unless it leads or a majority needs it. They differ in when.

| when | verdict |
| --- | --- |
| while a batch takes over 64 ms | Built first. On long links that is always, so a replica that is merely far away would get none. |
| while the sender's link has a queue | Not built. A group near its peak always has one. |
| for the first seconds of each slow spell | Not built. A latency that hovers about the limit begins spell after spell. |
| while a batch takes over 64 ms, and over twice the average of the last 10 s | **Chosen** (`server/trouble.go`). No latency can stay above twice its own average. |

**Choice.** The last. It lies in the server, so to the protocol it is lost messages, and the simulator does not run it.

**Wrong guesses.** That the rule would relieve the links for as long as the fault lasts. The five's batches take 40 ms again after two seconds, and their links then carry 77 Mbit/s.

## Figures

Nine replicas on the rig, `grid` at 50,000 ops/s, 100 MB. Four are starved, with the leader, for a third of the run.

| rule | runs | failed | victims serve again after, s |
| --- | --- | --- | --- |
| none | five of 12 s | 16%, 25%, 0.19%, 0.05%, none | under 1 |
| over 64 ms | three of 12 s | 0.00% in each | 2 to 4 |
| chosen | 9, 12, 12 and 30 s | 5, 2, 7 and 10 requests timed out; none was refused | 2 to 3 |

**The evidence is thin.** The only run without the rule that stood beside the chosen one is the one in which none failed. The other four came from an earlier build, with another admission.

With round trips of 60 ms and 30,000 ops/s, batches take 103 ms. One follower that was starved for 4 s fell 1.2 s behind, and was level within 2 s of the end. None failed.
A pause of four cost 8 requests, about as before. A replica that straggles for minutes was tried only in a unit test of the rule.

**Still open.** A few requests time out under each of these faults. We think that their clients' retries, which go to replicas at random, met only victims.
