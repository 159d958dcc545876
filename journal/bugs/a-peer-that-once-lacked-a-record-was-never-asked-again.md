# A peer that once lacked a record was never asked again

2027-01-06

**How it showed.** An independent tester of the protocol dropped the leader's large packets, and for a second let them through to one follower.
Sound replicas then stayed behind until the leader was killed, although that follower had the record.

**Cause.** A refusal stood until every working peer had refused. The followers had asked each other while none had the record. From then on
they asked only the leader, whose heartbeats arrived and whose replies did not.

**Fix.** Once every other peer has been asked in vain, each repeat of a fetch also goes to one or two peers that have refused, one of them a peer whose vote shows the record.

**Test.** `TestPeerThatOnceLackedARecordIsAskedAgain` in `internal/lab/sim`.
