# A watcher over gRPC has no goroutine, and a poll visits no idle stream

2027-01-09

**Problem.** A gateway holds about 17,000 clients on one core, and a dispatch must reach the last within a second. The aim is 15 µs of CPU for each event.

**How we knew.** A replica under load spent 52 µs, 42% of it in watchers' goroutines. The visits of all streams at each poll led a gateway's profile.

**Options.** `test/broadcast` measures a port alone, on one processor: 3,000 clients with TLS and two watches each, and 40 broadcasts of 256 bytes. The machine was busy,
and each figure is of one run. The aim's 52 µs were taken on a whole replica, and cannot be compared with these.

| API | step | µs for each event | µs a second for each idle client | KiB for each client |
| --- | --- | --- | --- | --- |
| etcd's | before | 23.6; 24.4 | 9.9; 11.9 | 22 |
| | a poll visits no idle stream | 26.1; 23.4 | 4.0; 4.5 | 22 |
| | and no goroutine | 13.1 | 4.8 | 13 |
| our own | before | 18.3 | 51 | 39 |
| | a poll visits no idle stream | 17.3 | 39 | 35 |
| | and no goroutine, with signs of life by phases | 12.9 | 26 | 16 |
| HTTP | before | 21.7 | 84 | 95 |
| | a poll visits no idle stream | 22.3 | 93 | 94 |

The floor is the write to the socket, about 6 µs of the 13.

**Choice.** Polls visit the streams that have something queued, owed or due, and a fiftieth of the rest. A census every 5 s counts the shares again.
One courier takes all streams' responses under the broker's mutex, since the loop must not wait for that. The loop encodes small parcels, and a passing goroutine large ones.
A connection's signs of life have one phase, so that they can share a packet. The longest silence grows from 1 s to 1.25 s.

**Wrong guesses.** That an event must be encoded only once. Encoding it twice for each watcher, without reflection, takes about 0.5 µs by the profile, so that was not built.
HTTP gained nothing. Its streams beat twice a second, and so are never idle.
