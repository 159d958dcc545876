# A restore beside a running producer lost readings for good

2027-01-09

**How it showed.** An independent tester of the clients restored a backup while each example controller sent 1,500 readings. About 300 were never counted, and `last_sequence` said 1,500.

**Cause.** A producer may skip numbers. The write after the restore landed on the restored producer, and overwrote the only record of where to go on.

**Fix.** A write names the latest sequence that its sender knows to have applied, and the state machine refuses it if it has a lower one. All three clients do that by themselves, and go on
refusing until the program has asked for the sequence. To refuse only once would let a blind retry skip the readings all the same.
A second tester lost readings with a callback that asked only to log the answer. So a write that does not go back is refused at least once, whoever has asked.

**Test.** `TestAProducerSkipsNothingThatARestoreTook`, in each language, and `TestAWriteThatFollowsALostOneIsRefused`.

**Cost.** A few bytes in each numbered write. A producer waits after a loss until its program asks. A stock client, and a program that starts after the loss and does not ask, still skip what was lost.
