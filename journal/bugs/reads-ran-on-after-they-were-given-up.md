# Reads ran on after they were given up

2027-01-06

**How it showed.** The review of the admitted limits listed it: on a machine that is short of processors, a flood of large reads held a write for over
15 s. The tester of the clients saw one slow read time out, run on, and be sent to every other replica.

**Cause.** Reads were limited only by units of work, which take many times longer on a starved machine. A batch that its replica had given up still
ran when its turn came. And a timeout invites a retry.

**Fix.** Reads are limited by the clock too (`kv/reads.go`). After 250 ms a batch's further reads are rationed, and after another 250 they are refused
before they touch the store. One read is stopped after 2.5 s of running, with an error that no client retries. A batch that has been given up is
dropped.

**Test.** `TestLogGetsSomeTicksBetweenLongReads`,
`TestReadThatWouldTimeOutIsStoppedForGood`, `TestFloodOfReadsHoldsASlowMachineBriefly` and `TestReadsThatWereGivenUpDoNotRun`.

**Cost.** A read that needs between 2.5 and 3 s now fails, where it might have been answered.
