# A transaction asks for 1,000 operations by a flag that no earlier log can hold

2027-01-10

**Problem.** Python, C, HTTP and the command line could change only one key at a time, and Go only 128.

**How we knew.** In a tester's trial, a dispatcher that was paused left 25 of 200 setpoints changed.

**Options.** (1) Raise the limit in the state machine, and check 128 in etcd's front end. (2) Nest ten lists of 100, which was always allowed. (3) A flag in the request.

**Choice.** (3). Keelhaul's gRPC API does not validate before the log, so an earlier log may hold a transaction of 200 that was refused, and (1) would replay it as a success. That API has always
rejected a number in a transaction's own message, so no earlier log has the flag `long`. A client sets it only where it is needed, so a producer's repeat of a shorter write keeps its checksum.

**Wrong guesses.** We took (2) to need no change in the replicas. But a producer keeps its latest response in 4 KiB, and a put's result takes about 13 bytes. So a second flag, `terse`, drops the results.

## Details

- Lists are sorted by key before they are wrapped. A program that builds its plan from a set, in another order after a reboot, still repeats the same write. So can another API.
- A fence in Go was a condition, which used up a sequence when it failed. `Op.Fenced` sends what HTTP sends, so all three clients now behave alike.
- Python deletes by a list of its own, and not by a value of `None`, which a failed look-up gives too easily.
- "Who leads" is not the head of the queue, which may be waiting out a loss. etcd's elections had the rule already, so it moved to `base/leads`. No key changes when that wait ends, and so a watcher asks again while the reply says `settling`.

## Times

Milliseconds, through the drivers of `test/controllers`, with random values. Three replicas with TLS and their data in memory shared four cores with the client, on a busy machine.
Each cell has three turns, and each turn is the median of 15 calls, but for the single puts. Every answer was checked. The larger writes were fenced and numbered.

| | Go | Python | C |
| --- | --- | --- | --- |
| 200 fenced puts, one by one | 1,052, 835, 1,042 | 901, 621, 1,007 | 834, 928, 732 |
| 200 keys at once | 7.1, 7.8, 5.4 | 5.8, 6.1, 6.3 | 7.6, 5.2, 6.3 |
| 1,000 keys at once | 16, 25, 17 | 25, 26, 22 | 26, 21, 22 |
| who leads | 2.2, 1.8, 2.3 | 2.1, 2.2, 2.2 | 2.1, 2.0, 1.6 |

The check for duplicate keys takes time in the square of their number. We did not measure its share.
