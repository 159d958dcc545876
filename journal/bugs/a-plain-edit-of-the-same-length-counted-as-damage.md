# A plain edit of the same length counted as damage

2027-01-09

**How it showed.** An independent tester changed a quota from `8GiB` to `1MiB`. The old quota stayed, with the alarm.

**Cause.** [The rule](one-wrong-digit-in-a-configuration-passed-for-an-edit.md) went by the length alone.

**Fix.** A valid change of the same length is an edit if it touches only digits and units of sizes, times and addresses, and more of them than chance would: in each value that differs, a unit and a digit, four digits, or the same change as in two others. The first rule summed over all values, and an independent tester got one flipped bit to pass beside an unconfirmed edit. By calculation, two random bytes side by side, which are the likeliest, pass about once in four million times.

A smaller edit, such as `8GiB` to `4GiB`, still needs the empty line: one wrong byte gives the very same file. The file's time and inode were considered as evidence. But a damaged file that is copied, or is overwritten through the file system, has new ones too, so damage would pass again.

**Test.** `TestAnEditThatKeepsTheLengthTakesEffectIfItIsBeyondChance`, `TestRunsOfRandomBytesInAValueDoNotPassForAnEdit` and `TestScatteredFlipsDoNotPassForAnEdit` in `internal/config`. `TestKnownBugAnEditOfOneBitPassesForDamage` shows what is left.
