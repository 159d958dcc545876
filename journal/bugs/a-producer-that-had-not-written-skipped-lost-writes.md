# A producer that had not written yet skipped lost writes

2027-01-09

**How it showed.** An independent tester of the clients booted a controller, which learnt that its sequence was 10. A restore went back to 5, and a callback logged the sequence. Write 11 was accepted, so 12 readings counted as 7.

**Cause.** Only a write set the guard that outlives such a read.

**Fix.** Each client raises the guard to any sequence that the group tells it.

**Test.** `TestAProducerThatHasNotWrittenYetSkipsNothingEither`, in all languages.

**Cost.** None.
