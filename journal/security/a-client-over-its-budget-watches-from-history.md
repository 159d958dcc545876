# A client over its budget watches from history

2027-01-05

**Problem.** Each event visits every watcher that it matches, under the watch broker's one mutex. One client could make
that product as large as it liked.

**How we knew.** A security review opened 150,000 watches of one prefix on each of three replicas, with puts filtered
out, and sent three transactions of 3,840 puts: 1.7 billion visits. The watchdog replaced all three workers, and an
honest watch got only a broken connection.

**Options.** (1) Cap the watches of a name: a cap that lets 20,000 through still allows 77 million visits for one
transaction. (2) Release the mutex and feed the watchdog as the visits go on: no restart, but others' events wait as
long. (3) A broker for each client: 20,000 names would each decode the feed. (4) Count the work for each client, and
move a client that is over its budget to history, where slow readers already go.

**Choice.** (4), with a generous cap on memory: about 40,000 watches for a name with prefixes, and 330,000 with all
rights. The budget is 2^19 units of work in 100 ms. A watcher over it is taken out of the registry, so that it costs the
feed nothing, and later reads what it missed, within the same budget. No event is dropped. A client that stays over its
budget ends with the compaction error, as any slow reader does.

**Wrong guesses.** Leaving a watcher's events to history, as the broker already did for a full queue, saves nothing: the
watcher is still visited. And history had the same hole as the feed, since a filtered watcher looks through a whole page
and takes nothing that counts towards a batch's size.

## Details

In plain text a client is a host, and many programs can share one. So only the streams that used more than an even part
of the budget are throttled. A parked watcher is resumed only once it has caught up to where it was parked; otherwise
resuming could use up each budget, and leave none for history.

Single runs on a busy shared machine (load 30 to 45 on 32 cores):

| | before | after |
| --- | --- | --- |
| the review's attack: longest gap in writes | 4.3 s, three workers replaced | 0.18 s, none |
| 10,000 watches of one key, 1,000 puts: time until all are delivered | 4.1 s | 4.3 s |
| 5,000 streams with a watch each, 300 puts | 3.9 s | 3.9 s |
| 20,000 watches of a key each, 40,000 puts | 7.8 s | 8.3 s |
| a limited client reads 30,000 busy watches on two cores: another's time from put to event | not run | mean 13 ms, worst 0.4 s |

## What is left

A client with all rights does not pay for sending, so it can keep the cores busy with events that it really reads. It
also has no budget for the state machine's time in reading history, as a limited client now has.
