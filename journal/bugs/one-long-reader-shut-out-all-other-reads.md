# One long reader shut out all other reads

2027-01-06

**How it showed.** The tester who tried to break [the rest after a long read](reads-ran-on-after-they-were-given-up.md) had one client repeat a read of
1.4 s. At that replica 9 of 11 gets timed out, and a backup stood still until the reader stopped. There was no fault.

**Cause.** Reads that were put off ran newest first. The reader's next request arrived during the rest, and took the next turn.

**Fix.** Reads run oldest first. With three such readers that alone was no better, since each read waited for all three. So the reads behind a long one
now run at once, on rations: small ones are answered, and large ones refused as busy. After every fourth long read they keep their places instead, so that
a large read that is retried gets to the front.

**Test.** `TestClientThatRepeatsALongReadDoesNotShutOutOthers`, `TestSmallReadBehindSeveralLongOnesWaitsForOnlyOneMore`,
`TestLongReadThatComesAsTheRestEndsGoesBehindThoseThatWait` and `TestSlowReadSpendsTheTicksShare`.

**Cost.** Beside several long readers, some small reads still wait for two long ones, and can time out.
