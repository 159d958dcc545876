# An empty prefix gave a controller every key

2027-01-08

**How it showed.** An independent tester ran `cert issue feeder-7 --write "$UNSET"`, and that certificate deleted another client's setpoint.

**Cause.** An empty argument meant everything, or the default. Likewise `--endpoints ""` chose the local group, `--lease ""` wrote a key that never ended, and `--dir ""` meant the current directory.

**Fix.** These are refused, and so is a lock with no name. `--read-all-keys` and `--write-all-keys` say it in words, and so does `cert list`. `get` and `watch` still take an empty prefix, since they change nothing,
and `Prefix("")` is still how a Go program says all keys.

**Test.** `TestRightsToEveryKeyMustBeAskedForInWords` and `TestAFlagThatWouldNotMeanWhatWasTypedIsRefused` in `cmd/keelhaul`.
