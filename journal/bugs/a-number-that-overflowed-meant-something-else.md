# A number that overflowed meant something else

2027-01-08

**How it showed.** An independent tester got a wrong value from a command, for a number that was too large. We then read every conversion in the commands and the client.

**Cause.** None checked its range.

- An index from 2^63 on became negative. `get --at` and `Op.At` then read the present, a condition compared the wrong way, and a watch after the largest index began at once.
- `lease grant 200000000m` did not parse, was tried again with an `s`, and granted so many milliseconds.
- `--at 010` was octal, and on 32-bit machines a flag kept half of its bits.
- Lua prints 14 digits, and the JSON gateway took `1.7994033040001e+15` for an exact revision. Lease ids are longer, and so are the revisions of a group that had a reset in format 2.

**Fix.** The client holds an index at the largest revision, which is in the future and so gives the right answer in each case. The commands refuse the rest. The gateway refuses a number from 10^14 on that has a point and an exponent,
even one that happens to be exact: a refusal that came only now and then would be found later.

**Test.** `TestAnIndexTooLargeForTheWireLiesInTheFuture` and `TestAWatchAfterTheLargestIndexDoesNotBeginNow` in `client`, `TestLeases` in `internal/cli`, and `TestGatewayRefusesANumberThatLuaHasRounded` in `internal/frontend/etcdapi`.
