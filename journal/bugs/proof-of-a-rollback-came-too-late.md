# Proof of a rollback came too late

2027-01-06

**How it showed.** An independent check of the promises counted this admitted limit as a broken promise. A group that had gone back unawares ignored the seal that
proved it, once the log had been trimmed past the seal's position. Under load that takes seconds. No epoch ever announced the loss.

**Cause.** A seal was compared only with the entry at its position.

**Fix.** Each entry says at which position its ballot began. A rollback is always followed by a new ballot, which begins at or below the lost position. So a seal of
another ballot within that span is proof, however much of the span has been trimmed. The fact is in the entries, and not in a replica's memory, so that all replicas judge alike.

After a further election and another trim, the proof was still ignored. No bounded log can remember all its ballots, but few matter. A sealed entry is lost exactly if it ranks between a ballot's first entry and the entry
before that, and only a seat that has not been heard since can bring its seal. So entries now repeat that pair, a *handover*, until a leader has seen the status of every seat. They hold four at most: the first that each seat has missed, and then the latest.

No proof comes at all if the holders were killed just after the write, since a seal reaches the mark a tick or two after the reply. The entry then looks like a deposed leader's. An independent tester saw that in 14 of 21 runs, and in none of 8 with a second between.
A seal still comes too late if only a client has it, since all its holders were wiped before they returned. So it does if its handover was crowded out: its holders must then have missed an earlier election too, and three more must follow.
A list of the last ballots in the replicated state would reach further, but the node would have to ask the state machine about each seal, and it too would end.

We built a cure for the killed holders, and did not keep it. A vote named the seal in its mark, a new seal was written at once, and a reply waited until two seats had stored one.
That ended `TestKnownBugHoldersThatAreKilledJustAfterAWriteHaveNoProofOfItsLoss`. But five of the simulator's quick stories failed. Three count a write's hops and syncs. In the other two a sound majority answered no write: a star with long round trips,
and one of the stories about a promise that a restart forgets. We did not look for the cause of those. In an idle simulated group of nine, a write took 34 to 50% longer. So a fix may exist, at that price, and it would announce the loss but not prevent it.
Without such a wait there is none: the holder has the same bytes as if the other had been killed before it stored the entry. To set every such entry aside would raise the alarm for a loss after plain crashes.

Nor can any bounded record judge every late seal. Each election may have dropped an entry, and there is no bound on elections, so two histories must leave the same record, of which only one has the sealed entry.
To take every seal that cannot be judged for proof would let a long partition, or a client that was long idle, open an epoch.

**Test.** `TestProofOfARollbackCountsAfterItsPositionIsTrimmed`, `TestProofOfARollbackCountsAfterElectionsAndATrim`, and the mutant `v4`.

**Cost.** One more number in each entry, on the wire and on disk. While a seat is away, about 30 bytes more for each election that it has missed, up to four.
