# Lengths went negative on 32 bits

2027-01-09

**How it showed.** An independent reviewer of platforms set one bit in the length of a log file's first frame. A 32-bit replica then crashed at every start.
The same bit in the file's own length made it report every record as lost. An audit of the other conversions, and the first run of the tests on 32 bits, found two faults
that need no damage: a closed snapshot never gave its chunks back, so memory grew with every checkpoint, and a patch was looked up among the whole chunks.

**Cause.** A number of 32 or 64 bits became an `int` before it was compared with its bound. The armhf package has ints of 32 bits, and nothing ran on those.

**Fix.** Each such number is bounded first, or compared without a sign: in the log, the checkpoints, the tree, forwarded replies and the bench.

**Test.** `./check 32bit` runs the short tests as `GOARCH=386`. Without the fix, `TestAFirstFrameWithAHugeLengthIsOnlyDamage`, `TestAFileWithAHugeLengthLosesNoRecord`,
`TestSnapshotsAreReadWhileTheOwnerWrites` and `TestScrambledStoreNeverLies` fail there. No test runs the server on ARM itself.
