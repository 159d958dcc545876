# Attempts on echoes, refusals and orderly stops

2027-01-10, at `6d16fe9c`. A tester of the edge, who wrote none of the changes since `bebeb338`, read them and tried them on real processes under TLS.
The machine ran CI meanwhile, at a load of 120 to 240 on 32 cores, so no time here is a quiet one. No loss and no wrong answer was found. Three changed tests are weaker.

## Refused writes

Three replicas and two gateways served the clients for Go, Python and C, clientv3, and bare HTTP in both APIs. Each write had a key of its own, and all keys were read at the end.
An answered write had to be there once, a refused one not at all, and an unknown one at most once. Deadlines were 0.1 to 8 s. A stop was a SIGTERM to a gateway, or to one, two or all replicas.

| run | stops | answered | refused or not sent | unknown | wrong |
| --- | --- | --- | --- | --- | --- |
| light load, 60 s | 12 | 112,418 | 1,297 | 361 | 0 |
| 12,000 callers, replicas on one core, 45 s | 5 | 532,882 | 27,330 | 258,703 | 0 |
| 40,000 callers | 2 | 814,379 | 317,829 | 559,260 | 0 |
| 12,000 callers, replicas paused for 90 ms of each 110 | 2 | 120,746 | 73,762 | 223,500 | 0 |

Only the last run met `overloaded`, with which 42,345 calls of Go and bare HTTP ended. The runs also met `queue_full`, `no_room`, `timed_out`, `starting`, `stopping` and `out_of_touch`, but no other reason.
Every stop exited with 0. A first try of the last run hung, since the script left a replica paused. Locks and revocations, which have several steps, were only read: after a step that has written, they word a refusal as an unknown outcome.

## Echoes

Each write was of 40 KB, over a gateway's link of 128 kbit/s.

| attempt | result |
| --- | --- |
| curl, Python, C, Go and etcdctl; HTTP/1.0, `Expect`, chunks, and three pipelined requests | Each applied once. A bare socket got one byte and then the rest of a sound response. |
| A client that waits is cut off for 3 or 7 s: 15 writes | 12 applied once. Two of curl's got 503, and `keelhaul put` failed once after 5 s. None of those applied. One 503 came after a cut of only 3 s, and five repeats did not show it again. |
| curl or `keelhaul put` is killed in a cut of 0.3 to 5 s, and a later value is confirmed: 10 writes | None applied late. Nor did any at `bebeb338`, so this does not show the fix. |
| The gateway gets SIGTERM in mid-crossing: 10 writes | The five that could end within 2 s were answered. The others were not, and did not apply. |
| A mock sends 1, 5 or 7 bytes of a response, and closes | curl exits with 52. Python and C say that the outcome is unknown. |

## Two leads

**`curl --http1.0` fails in the handshake,** at a replica too, and `b4ced4d7` does the same. curl 7.88 then offers only `http/1.0` in ALPN, and the port has `http/1.1` and `h2`. With `--no-alpn` it works, echo and all. The documents promise only HTTP/1.1.

**A far gateway stalls no longer than before.** Its replica, 600 ms away, is paused under ten writers. The script's limit of 2.7 s lies in the middle of the range at both commits.

| the stall | `bebeb338` | `6d16fe9c` |
| --- | --- | --- |
| real processes, in turns, in seconds | 4.2, 2.7, 2.6, 2.8, 2.7, 2.7 | 2.6, 2.7, 2.6, 2.7, 4.2, 4.2 |
| of those six, failed | 5 | 4 |
| simulated time, 40 moments for the pause | 2.663 to 2.762 s, 25 over 2.7 | 2.663 to 2.762 s, 26 over 2.7 |

The stall of 4.2 s is [a known limit](../../docs/LIMITS.md), and refused 7 to 10 writes each time. Its cause was not sought.

## Changed tests

| test | as strict? |
| --- | --- |
| `TestAClientAddsLittleToAnOverload` | **No.** It now counts requests when the last call begins, while others still wait for their ration. Counted to the end, as before, 300 calls took 355 to 386 requests in 300 runs, against its limit of 333. So the tenth holds while new calls come, and not for the backlog. |
| `TestFewCallsAreRepeatedSoonInAnOverload` | **No.** A call with no retry now succeeds too, and nothing checks that a spare or earned retry comes soon. A patch, since applied, does, and fails for a Python client that earns none. It would not notice two spare retries in place of three. |
| `TestAFollowerBacksOffWhenItsReadsAreRefused` | **No,** though only its words changed. The call's own pauses now fill its 7 s, and it passes with Python's follower's pause set to 0. |
| `TestALeaseAndAPlaceInAQueueOutlastAnOverload` | Yes. It spends the retries directly. Its limits are the same. |
| `TestAnOverloadReachesTheClientAndOtherRefusalsDoNot` | Stricter: 17 reasons and their words, for 3. It skips `timed_out` and `stopping`, and does not check that a gateway repeats those. |
| `TestNoLinkIsTooThin`, its neighbour, and `TestALongWriteAppliesOnlyIfItsClientWaitsForIt` | Stricter. The four limits are back: no allowance for "read and write", 0.7 s for a renewal, 2 s for a write, and 300 ms. Only the 2 s was ever committed before, so the other first values could not be compared. |
| `TestALongWriteEndsOnceItsClientHasMissedAProbe`, and the expected failure beside it | Stricter. Their successor has both cuts and two more, at two sizes, and demands a refusal. |
| `TestTheLongWriteOfAClientThatIsCutOffDoesNotUndoItsNext` | Yes. The limit is still 250 ms. |
| `line_linux_test.go`, deleted with its code | Yes. `echo_linux_test.go` has a live and a closed socket, TLS and gRPC. |
| `TestAGatewayLearnsThatANativeCallWasCancelled`, `TestLockThatEndsInTheGraceLeavesNoKey`, `TestAStolenGatewayGetsOneShareUnderAnyNamesAndAges`, and renamed errors in other tests and fakes | Yes. |
| `TestEachReplyKeepsItsOwnSeal`, at `0e4a5a88` | Yes. It holds the same replies, from the same moment. |
| `TestSeatMovesToAnEmptyMachineAtANewAddress`, at `1fa8700e` | Looser, for a reason: it asked at once for what is promised within a second. It now allows two. |

`4b8bba36` was only read. It sends a status where one was withheld, and changes nothing in how one is judged. A peer that stays late after a restart may go on getting statuses on its full link.

## Not tried

Proxies, the clients for Java and Node, mixed releases, a cold replica's refusals, and the window's speed on a busy or wide link.
