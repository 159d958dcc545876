# A test started a newcomer before its configuration was written

2027-01-09

**How it showed.** In a run of CI on a busy machine, `TestWipedFoundersDoNotReviveTheFirstGroup` could not open `r4.toml`.

**Cause.** The test waited until the configuration loaded. It loads from the spare among the keys, which `member add` writes just before the file.

**Fix.** The test also waits for the file.

**Test.** Every test of `test/members` that adds a member.
