# Proof of a rollback came too late

2027-01-06

**How it showed.** An independent check of the promises counted this admitted limit as a broken promise. A group that had gone back unawares ignored the seal that
proved it, once the log had been trimmed past the seal's position. Under load that takes seconds. No epoch ever announced the loss.

**Cause.** A seal was compared only with the entry at its position.

**Fix.** Each entry says at which position its ballot began. A rollback is always followed by a new ballot, which begins at or below the lost position. So a seal of
another ballot within that span is proof, however much of the span has been trimmed. The fact is in the entries, and not in a replica's memory, so that all replicas judge alike.

After a further election and another trim, the proof was still ignored. No bounded log can remember all its ballots, but few matter. A sealed entry is lost exactly if it ranks between a ballot's first entry and the entry
before that, and only a seat that has not been heard since can bring its seal. So entries now repeat that pair, a *handover*, until a leader has seen the status of every seat. They hold four at most: the first that each seat has missed, and then the latest.

Holders that were killed just after the write [had no seal](holders-that-were-killed-after-a-write-had-no-proof.md), which is mended too.
A seal still comes too late if only a client has it, since all its holders were wiped before they returned. So it does if its handover was crowded out: its holders must then have missed an earlier election too, and three more must follow.
A list of the last ballots in the replicated state would reach further, but the node would have to ask the state machine about each seal, and it too would end.

No bounded record can judge every late seal. Each election may have dropped an entry, and there is no bound on elections, so two histories must leave the same record, of which only one has the sealed entry.
To take every seal that cannot be judged for proof would let a long partition, or a client that was long idle, open an epoch.

**Test.** `TestProofOfARollbackCountsAfterItsPositionIsTrimmed`, `TestProofOfARollbackCountsAfterElectionsAndATrim`, and the mutant `v4`.

**Cost.** One more number in each entry, on the wire and on disk. While a seat is away, about 30 bytes more for each election that it has missed, up to four.
