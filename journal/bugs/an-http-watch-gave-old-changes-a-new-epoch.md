# An HTTP watch gave earlier changes the epoch of a blackout

2027-01-09

**How it showed.** A tester wrote three keys, cut the power, and resumed a watch from before the writes. Each change came with the new epoch and its old index. No write ever had such a stamp, and it ranks above
changes that the watch had yet to send. The clients for Python and C pass those stamps on.

**Cause.** A response of the broker bears the epoch in which it was read. The HTTP API paired that with each event's revision. The Go client works the epoch out for itself, and was right.

**Fix.** A change bears the epoch that made it. The broker knows where each roll call's epoch opened, so `Broker.StampOf` costs no read, where a first trial had one for each watch that resumes.
A line with no events can reach a revision that the index jumped over. It is given the last one before the jump, since a client that names a revision within the jump counts as the witness of a lost write, and that pages.

**Test.** `TestAChangeFromBeforeABlackoutKeepsItsStamp` resumes from each of nine writes across two blackouts.
