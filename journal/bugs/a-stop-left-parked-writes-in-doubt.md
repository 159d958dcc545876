# A stop left parked writes in doubt

2027-01-10

**How it showed.** A tester of cold starts read that an orderly stop does not wait for the writes that are parked on cold chunks. A developer confirmed it at the gate.

**Cause.** A stop waits for the writes in the batcher. A parked one is in none of its queues, and can stay for 2 s, so its connection closed without an answer.
It had never been submitted, but a stock client cannot know that.

**Fix.** A stop first refuses all that is parked, and parks nothing more. To wait would gain nothing, since the batcher refuses whatever comes after the stop has begun.

**Test.** `TestParkedRequestEndsOnceWhateverHappens` and `TestAReplicaThatIsStoppingParksNothing`.

**Cost.** None.
