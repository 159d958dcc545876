# A crash in a rescue cost what could still be read

2027-01-06

**How it showed.** A reader of the code for unreadable files pointed to two gaps, and a test that cuts the power at each step confirmed the first. A file
with one bad block was missing altogether afterwards, and on the last holder that costs all of its data.

**Cause.** The file was renamed before its copy took its name. Likewise a directory was moved aside before its sound files were moved back.
Nothing finished either job after a crash.

**Fix.** The file gets its second name by a hard link, and one rename then puts the copy in its place. A new directory is filled with hard
links, and takes over by one rename, to `NAME.instead`. What follows only tidies up. A file system without hard links keeps the old gaps.

**Test.** `TestAPowerCutInARescueLeavesTheFileOrItsCopy` and `TestADirectorysStandInIsUsedInItsPlace`.
