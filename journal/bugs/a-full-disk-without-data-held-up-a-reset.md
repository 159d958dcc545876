# A replica with no data and a full disk held up a reset

2027-01-06

**How it showed.** The list of limits admitted it: with such a replica present, a reset waited for 130 s.

**Cause.** The replica could fetch what it had lost but not store it. So it never became whole or lacking, and a reset waits for a
replica that is still checking.

**Fix.** A replica that is not whole, and whose disk has taken no write for 10 s, says that it is lacking. The others still fetch
from it what it has.

**Test.** `TestEmptyAndFullDiskDoesNotHoldUpAReset` in `internal/lab/sim`.
