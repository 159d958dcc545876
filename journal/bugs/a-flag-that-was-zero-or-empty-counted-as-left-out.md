# A flag that was zero or empty counted as left out

2027-01-09

**How it showed.** An independent tester saw commands say OK to a zero, and do something else: `put --ttl 0` wrote a key that never ends, and `watch --after 0` skipped the past. Reading the other flags found worse: `restore --replace --prefix ""` replaced the whole group, and `serve --data-dir ""` started on another directory.

**Cause.** Commands compared a flag's value with zero to see whether it was given. A list named the flags that must not be empty, and new flags were not added to it.

**Fix.** Every flag refuses an empty text, a zero and a negative number, unless it is listed as using one. `watch --after 0` begins with the first change. `restore --check` heeds `--from-group`. `bench` checks its own flags.

**Test.** `TestAFlagThatWouldNotMeanWhatWasTypedIsRefused` in `cmd/keelhaul`, and `TestAWatchAfterZeroBeginsWithTheFirstChange` in `internal/cli`.

**Cost.** A script that gives `--limit 0` for no limit must leave the flag out.
