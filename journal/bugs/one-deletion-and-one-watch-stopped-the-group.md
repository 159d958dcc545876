# One large deletion and one watch stopped the group

2027-01-06

**How it showed.** The tester of the API deleted 1.8 million small keys under a watch on each replica. No write was
confirmed for three minutes, even after the watches were closed.

**Cause.** The watch fell back on history, which never split a revision. That read took longer than the 3 s after which
it is given up, and the broker asked again for ever, even with no watcher left. The limit on a request's changes has
since refused that deletion, but a smaller one on a slower machine would do the same.

**Fix.** The broker reads a large revision in pieces of at most 4 MiB of events or 16 MiB of history, and puts it
together itself. At 64 MiB it ends the watches that ask for so much, as compacted. It drops a read once nobody waits for
it.

**Test.** `TestLargeRevisionIsReadInPiecesOfBoundedWork`, `TestLargeRevisionIsReadInPiecesAndSentWhole` and
`TestReadThatNobodyWaitsForIsDropped`.

**Cost.** A round trip for each piece. Requests and responses for history have three new fields. The broker may keep one
large page beyond its 32 MiB, for five seconds.
