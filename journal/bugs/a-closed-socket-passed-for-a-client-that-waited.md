# A long write that was given up still landed through a gateway

2027-01-10

**How it showed.** [Two earlier fixes](a-cancelled-native-write-went-on-crossing.md) had left three cases, which a tester of those fixes found. A client gives up a put of 100 KB over 128 kbit/s, a new value is confirmed by another way, and the old one then overwrites it.
The client was told that its outcome is unknown, so the history is linearizable. But a replica promises to start no write whose client has hung up or cancelled it, unless the network holds that news.
A gateway made the time in which that can happen as long as the crossing. Each cell is one run, on real processes.

| the client | directly, over the same link | b4ced4d7's gateway | bebeb338's | now |
| --- | --- | --- | --- | --- |
| waits | done in 7.5 s | fails at 3.6 s | done in 7.4 s | done in 7.4 s |
| hangs up during a cut of 1.7 s | not shown: the write had crossed before the cut | right | **late** | right, and at 0.8 s |
| is a Go client that gives up and lives on | late | right, in the tester's run | **late**, in the tester's run | right |
| hangs up on its proxy | right | right | right | right |
| is cut off from its proxy | late | right | late | [late](../impossible/tell-whether-a-proxys-client-still-waits.md) |

b4ced4d7 is right only because no such write ever arrives.

**Cause.** The proof of a client was any packet from its machine. A socket that was closed still answers TCP's probes, and repeats its hang-up only after its back-off. And the Go client told nobody of a call that it had given up.

**Fix.** One rule: a write that was prolonged gets its permits only within 250 ms of an *echo*, which is an answer that cannot overtake a hang-up. In HTTP/2 that is a ping. In HTTP/1.1 it is the acknowledgement of one byte of the response, sent early,
since a closed socket answers data with a reset. The Go client names the writes that it has given up on its stream, and so ahead of any later ping's answer.
That replaces the probes, the limits of 2 s and 5 s on silence, and a write's overtime. It applies from 0.5 s on, and not from 3.5 s.

**Test.** `TestALongWriteDoesNotOutliveAHangUpThatACutDelays`, `TestASocketThatWasClosedGivesNoEcho`, `TestEchoesLeaveAResponseAsItWas` and `TestTheGoClientWithdrawsAWriteThatItGivesUp`.

**Cost.** A round trip to the client, where there was up to a second's wait for a probe. A long write now outlasts a cut, if its client waits. But the call of a client that has lost power crosses to its end, where it ended after 5 s.
HTTP/1.1 has seven echoes for a response. After those a write has 3.5 s from the last, as any write has from its arrival.

**Options.** `100 Continue` would be an echo too, but not every stock client and proxy takes one unasked. The Go client could report its session's floor, but that cannot pass an earlier write that it still waits for.
It could hang up, but its other transfers would begin again.
