# A damaged command line was passed on for good

2027-01-10

**How it showed.** A tester changed one byte of `--listen` in a gateway's worker, and later crashed its supervisor. The gateway came back on another port, and stayed there. It said that it served.

**Cause.** A supervisor keeps its arguments in read-only memory. A worker that replaces its supervisor passed on its own, which nothing checked. A replica's path of `--config` was as open,
but a gateway has all its settings there.

**Fix.** A worker compares its arguments with a copy ten times a second, and exits if they differ. Its supervisor then starts another with sound ones.

**Test.** `TestDamagedArgumentsAreNotPassedOn`.
