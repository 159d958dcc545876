# One dead link prevented a reset for good

2027-01-06

**How it showed.** The review of consensus had all nine lose their data, while r8 could not reach r9. Nothing was served in 300 s.

**Cause.** A replica counts as lacking only when it has asked every seat that is present. The others heard both r8 and r9, so they
took both to be still checking, and waited.

**Fix.** A replica that has said for 10 s that it is lacking, without having asked everybody, is taken at its word.

**Test.** `TestDeadLinkDoesNotHoldUpAReset` in `internal/lab/sim`.
