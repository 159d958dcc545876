# A flip in a small message, or in a codec's table, went unseen

2027-01-09

**How it showed.** Blind injections by independent testers gave stock clients wrong values, 2 times in 2,486 after [the last fix](a-flip-in-the-codecs-copy-got-a-valid-checksum.md).
A review showed that a flip in protobuf's tables changed requests until [the next probe](a-flipped-bit-in-a-librarys-table-never-healed.md).

**Cause.** The checks covered only KV's calls and events, mostly from 4 KiB, and not a reply's numbers. Both copies of a message also went through the same tables.
By reading, a flip in the table of gRPC's methods or of JSON's routes could run a read as a deletion, whose fields are the same.

**Fix.** One rule holds for calls of any size, in gRPC, JSON and the HTTP API (`access.Custody`). A call's decoded request and responses are checked before each request to the group, and after its reply
has been encoded. Each translation is made twice, those for the steps of a lock too.

Package `vetted` trusts no single table. It checks protobuf's encodings against the structs' tags, which are in read-only memory, and writes JSON from those. JSON, and protobuf that is encoded
unusually, are decoded again with a copy of the tables. The probe covers both sets, both names of each field, and each value of an enum.
JSON's routes are code, and a method's number has a check.

Frames that wait for the end of a turn have a checksum. So do a stream's body in JSON, bytes that wait for a paused client, and a small write that waits for its socket.

Left are [the moments at the socket](../impossible/see-a-flip-at-the-socket.md), which in HTTP/1.1 include that library's buffers of 4 KiB; numbers on a goroutine's stack; the words of errors; and a Snapshot's headers.
The blind injections were not repeated for this page.

**Test.** `TestNoCallIsAnsweredAfterAFlipInAnyFieldOfItsRequestOrReply` flips each field of 21 methods. Also `TestSmallValueThatChangesInTheGatewayGoesNoFurther`, `TestACallTakesNoStepFromADamagedCopy`,
`TestAFlipInProtobufsTablesChangesNoRequest`, `TestAFlipInTheWireTableChangesNoMessage`, `TestARottenTableOfRoutesSpoilsNoCall`, `TestServerFailsIfItHasForgottenAMethod` and `FuzzNoRequestRaisesAFalseAlarm`.

**Cost.** Microseconds for a call, with client and port on one core of a busy machine, the fastest of five runs. Differences of a tenth are noise.

| | before | after |
| --- | --- | --- |
| a controller's read | 23 | 27 |
| its compare-and-set | 24 | 26 |
| its renewal | 20 | 23 |
| a small event, for each of 200 watches | 4.7 | 8.2 |
| a small get in JSON | 83 | 86 |
| a get of 1 MiB | 1,648 | 2,145 |

A put of 1 MiB was 30% slower in one series, and 13% faster in another. The first two calls allocate once more, and a renewal 19 times in place of 11. The probe takes 16 ms of each second.

**A regression.** A second whole copy of 400,000 events took a worker from 439 to 589 MiB, past its bound: `TestWatchedDeletionOfManyKeys`. One copy at a time still left 541 MiB of mostly garbage, so a watch now compares each event with its source.
