# A repeated write skipped lost ones

2027-01-09

**How it showed.** An independent tester of the clients wrote the sequences up to 10, restored to 7, asked for the last sequence, and repeated 10. It was taken, so 8 and 9 were skipped.

**Cause.** All three clients took any sequence up to their highest for going back.

**Fix.** A write must follow the sequence just below its own, if the client has known that or a higher one.

**Test.** `TestTheRepeatOfASavedWriteSkipsNothingThatARestoreTook`, in every language.

**Cost.** A producer whose sequences have gaps is refused once after a loss, though it does go back.
