# A prefix is restored by ordinary writes, and a backup counts once its client says so

2027-01-08

**Problem.** To undo a mistake under one prefix, an operator had to restore into a scratch group and write a script. The nightly backup needed a key that could erase the group, and nothing noticed when it stopped.

**How we knew.** An independent tester tried the product as a new operator would.

**Options.** None was measured against another; they differ in what they promise.

| for a prefix | |
| --- | --- |
| stage it in the state machine, and swap it in | atomic, but the group would refuse requests meanwhile, or watches would miss the change |
| **compare in the command, and write what differs** | no new request, rights and watches work as for any write, and it can be run again; readers can see it half done |

| for the backup's age | |
| --- | --- |
| a key in the state | outlives restarts, but the reader's key would have to write |
| a file for Prometheus's node exporter | needs another program on that machine |
| the time at which a replica served the last page | a small backup is one page, so a full disk would look like a success |
| **the client reports, once its file is durable** | one replica knows, until it restarts; a recording rule keeps the time |

**Choice.** Those in bold. Keys with a lease are passed over both ways: put back without its lease, such a key would say for ever that a controller is alive, or holds a lock.
Each transaction checks that no key has been given a lease meanwhile, or, without `--replace`, been created. `etcdctl snapshot save` cannot report, so its backup counts when the last byte has been sent.

**Wrong guesses.** We first meant to guard each write by the key's revision. A busy counter would then have failed the restore every time.
And the age was at first absent until a backup had been taken. The test that each alert's metric exists refused that, and it cost a whole run of CI. It is +Inf instead.
