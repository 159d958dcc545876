# One flip made a watch skip changes, or get the keys of others

2027-01-06

**How it showed.** The review of memory, and the review of the admitted limits, each flipped one bit in the range that a
replica kept for a watch. The watch missed its events, and reported progress past them. A client that might read only
`meter/` was sent `secret/code`. Blind injections had shown the skipping 16 times.

**Cause.** Only a watcher's two revisions had a checksum. Its keys, filters and ID had none, nor had the registry that
finds it, the shape of its queue, or the index of a page of history.

**Fix.** Before a watcher is sent events or progress, and every five seconds, an audit checks all that it asked for, and
that the registry finds it. A change of the registry checks the nodes that it touches, so that it cannot erase the signs
of damage. A queue has a running checksum, and a search of a page checks each slot that it meets. A stream that fails is
ended, and its client resumes from its last event. The checks of nodes and slots cover only the first KiB of a key.

**Test.** `TestDamagedWatchNeitherSkipsNorLeaksNorStaysSilent` and `TestDamagedQueueOrPageSkipsNothing`.

**Cost.** A few hashes and lookups for each delivery. Damage to the registry ends every watch stream of that replica.
