# Limits that decide outcomes

## The quota was an input that the log did not hold

`quota` and `history` went from each replica's configuration straight into `Apply`. A test against three real replicas
showed what follows. With a quota of 1 KiB a put was refused, and the next was confirmed at revision 2. After a restart
with a larger quota the log replayed differently: the refused put was there, and the confirmed key had revision 3, in
the same epoch. The two replicas with the new quota agreed, so the seal did not help.

Refusing to start on a changed setting would have made the quota permanent. Having the leader put its own into each
entry would have made it flap with elections while a change was rolled out. So the settings are in the state, and a
replica votes for its own, as it does for the expiry of a lease. A majority of equal votes adopts them. A replica votes
only while the state misrepresents it, so one that stays different does not keep an idle log moving. The price is that
a new group has the defaults for its first moments.

## A request was bounded, but not a batch of them

One etcd client sent 2,048 ranges of 16 MB each at once, for 12 s, while another made a small put every 100 ms. The
three replicas and the clients shared three cores with four fuzzers, so the times say little.

| | before | after |
| --- | --- | --- |
| as reads | the worker was replaced; 0 of 4 small puts worked; peak 1,534 MiB | nothing replaced; 14 of 14; 608 MiB |
| in write transactions | all three were replaced, and were not serving when we stopped looking; 0 of 4; 2,114 MiB | nothing replaced; 28 of 30; 858 MiB |

Most of the wide requests still time out, since 32 GB of replies cannot be had in 12 s.

An entry now has a share of work and of bytes. Refusing everything past the share would let one client starve lease
renewals, so later requests get a small ration instead, and only those that exceed it are rolled back, with
`ERROR_BUSY`. A session does not remember that answer. Reads have one share for each tick: hundreds of read batches can
wait in the machine's mailbox together, and a share for each would bound nothing.

The watchdog was half of the trouble. It saw the machine only at its ticks, which come between mailboxes, so a mailbox
of costly entries looked like a hang, to each worker that replayed them. Each applied entry now counts as a sign of life.

Our first test of this was wrong. It sent 100 MiB of write replies through one session, and expected every one. A stream
holds 32 MiB and a session remembers 16, so the client rightly said that 63 outcomes were unknown. The test now uses
25 sessions.

## A full disk looked like an election

With two of three disks full, every replica said "there is no leader", and writes timed out. Only the logs of the two
told why. A replica's status now says whether its disk has stalled. When that leaves no majority, all name the disks, and
refuse at once.
