# A slow replica never trimmed its log

2027-01-06

**How it showed.** An independent tester of the core gave one replica of three a disk of 12 MB/s, under 7 MB/s of scattered puts. The others' logs levelled off at 208 MiB. Its own had
1,404 MiB after 195 s, and was still growing.

**Cause.** The others name their checkpoints without it, and each new order replaced the save that it had not finished. A replica also gives a save up if it falls behind. And it
trimmed its log only to the newest base.

**Fix.** A log is *overgrown* once it has eight times the usual log below the base. While a majority serves without it, such a replica sees its save through. It skips later orders, fetches no
newer base, and falls behind rather than give the save up. Then it trims its log to that checkpoint. An entry of its log has named the checkpoint as the base, so this is what it would have
done had it finished in time. If the majority needs the replica, or the save has stalled, it behaves as before. See `consensus/overgrown.go`.

At first the replica's checkpoints grew instead, to 960 MiB against the others' 364. Nothing is cleaned away while it might belong to a base that is kept and was never saved, or to a fetch that
was given up. So a base that was skipped is neither kept nor fetched, and the rest of the log goes with the next checkpoint.

**Test.** `TestReplicaThatSavesSlowlyTrimsItsLog` and `TestSlowReplicaThatSkipsCheckpointsOutlivesFaults` in `internal/lab/sim`, and `TestReplayKeepsASaveThatAnOvergrownLogNeeds`.
With that disk, 6 MB/s of puts and two thirds of that state, on one machine, its log levelled off at 641 MiB, and its checkpoints took no more room than the others'.

**Cost.** The log is no longer endless, but it holds what the group writes during two or three of that replica's saves. The replica may be behind for as long as a save takes, and passes its requests
on meanwhile. If the majority comes to need it then, writes wait until it has caught up. No format has changed.
