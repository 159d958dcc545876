# A renewed intermediate let a revoked device in

2027-01-09

**How it showed.** An independent tester of the operator's tools trusted a root as `outside` and an intermediate below it as `vendor`, and revoked `rtu-7@vendor`. Once the root had renewed the intermediate, the device sent that certificate, and was served as `rtu-7@outside`.

**Cause.** A trusted intermediate was known only by its exact bytes, so the renewed one passed for any other under the root.

**Fix.** An authority is known by its subject and key. No chain passes through one that has, or had, another name, and `trust add` refuses a second name for it.

**Test.** `TestARenewedIntermediateStaysItsAuthoritys` in `internal/config/rights`, and `TestTrustAndRolesRefuseMistakes` in `cmd/keelhaul`.

**Cost.** When the trusted certificate expires, its devices are refused until `trust add` is given the renewed one.
