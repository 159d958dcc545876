# The group keeps each producer's latest write, in a pool that fits a backup's last page

2027-01-08

**Problem.** A session makes one call apply once. It ends with the client's process and with the epoch, and only the Go client has one. So a
controller that repeats an add after an unknown outcome, or after a reboot, counts twice.

**How we knew.** An independent tester wrote controllers as a new user would, and a retry counted twice even in Go.

**Options.** (1) A guard key of the client's own. That works, but a retry does not get the first answer, and a different write under the same number is
dropped in silence. (2) Sessions that a client saves and resumes. They are evicted, and a blackout ends them all, just when every controller retries.
(3) A row for each producer among the clients' keys. Backups and salvages would need no change, but ranges would show it, and a failed comparison would
take a revision. (4) A table of its own. Only this was built.

**Choice.** The fourth. A row has the latest sequence, the owner, the request's checksum and the encoded response, which may take 4 KiB. It is written
when the write commits, so no error uses a sequence up. A duplicate gets the old result under the present header, and the old header beside it.
Rows count against the quota and a pool of 32 MiB, and are refused, never evicted.

**Wrong guesses.** That a backup under load would need a history of producers, and that stock clients would name a producer in metadata.

## A backup

Pages of keys are made good from history, and producers have none. We sketched a second index in the order of last use, with a ring of retirements. It would
cost every write two more rows, and a slow reader might never catch up. But leases already come whole in the last page. Producers do the same, and
the pool is half of the largest response so that they fit. A producer that adds is charged 128 bytes, so 20,000 make that page about 2 MB longer. We have not timed
a backup of a full pool, whose last page needs a link that carries 32 MiB within a call's timeout.

The file's version stays 1, since a backup without producers has the same bytes. An earlier program restores a file's keys and skips its producers.

## Stock clients

The client port keeps the meaning of each header and not its text, the checksums of large requests do not cover metadata, and etcdctl can send none. Worse,
a proxy or a server that drops metadata applies the write unguarded. A comparison of the value of `keelhaul:producer:NAME` has none of those faults: where it
is not understood, the key is missing and the comparison fails. The price is that a put must be wrapped in a transaction.

## Names

With a space of names for each certificate's name, nobody could take another's name first. But a device that got a certificate under a new name would then count
its last reading twice, in silence. With one space both cases are errors, and a client with all rights can retire the name. A change of rights keeps the
producer, and its next write moves the charge.

## A salvage

A lost chunk may span the table's place in a group that has no producers. To announce a loss by ranges would raise false alarms, and would change the
records that an earlier program's log replays to. So the meta has the producers' bytes, only if there are any, and a reset announces a loss if it counts
fewer. If the meta is lost too, the epoch says that anything may be.

A replay passes a blind put to a lost key, though its response may be wrong. A producer would keep that response, so the replay stops at a producer's write that
touches a lost range. Without that rule, the test's duplicates got wrong answers. A write whose response cannot be wrong could be let through.

## Cost

`BenchmarkAddsOfProducers` applies adds of 20,000 meters, 500 to an entry, in the state machine alone. Three runs on a very busy machine:

| | µs an add |
| --- | --- |
| without a producer | 6.8, 6.2, 6.2 |
| with one | 18.0, 16.3, 17.3 |

A producer's write changes a second chunk, is decoded the slow way, and is not packed, since no field number below 16 was free. We have not measured each part.
A write without a producer pays a few tests for nil, and its bytes and charges are the same.

## Tests

The model is a second machine that gets only the writes that should apply. Every response must equal its response, through reloads, epochs, repairs, changes of rights,
retirements, and restores of backups taken under load. We broke six rules by hand, one at a time, and a test failed for each. The simulator's clients name no producers.
