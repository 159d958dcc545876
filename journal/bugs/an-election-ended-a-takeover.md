# An election at the reserve ended a takeover

2027-01-10

**How it showed.** In [a takeover of 2 GB on separate machines](../results/2027-01-10-past-the-tested-sizes.md), one replica was killed. A minute later `restore` failed: "the client's seal could not be checked in time". The reserve went on waiting, and nothing was lost.

**Cause.** A client that connects again shows its last seal. After an election, only a read can tell whether the log still has that entry. A reserve refuses every read that is not marked as meant for it, and this one was not marked.
So no replica could ever take that client again.

**Fix.** The read is marked. Only its seal is used, and no client gets its answer.

**Test.** `TestATakeoversClientOutlastsAnElectionAtTheReserve`. The same takeover then ended well, with that replica and a leader killed.
