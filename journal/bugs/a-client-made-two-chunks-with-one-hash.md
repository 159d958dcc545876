# A client made two chunks with one hash

2027-01-06

**How it showed.** A review of hostile input wrote values that collided. After a restart a confirmed write was undone in silence, or no
checkpoint could be loaded.

**Cause.** Checkpoints name chunks by hash, and skip one that they hold. The hash was XXH3, whose collisions can be computed.

**Fix.** [Data is named by a keyed hash](../security/data-is-named-by-a-keyed-hash.md), and [a checkpoint that nobody can load is lost](../healing/a-checkpoint-that-nobody-can-load-is-lost.md).

**Test.** `TestCollidingOverwriteSurvivesARestart`, `TestCollidingChunksSurviveARestart` and `TestCheckpointThatNobodyCanLoadCountsAsLost`.

**Cost.** A slower hash, one more key among the credentials, and new formats.
