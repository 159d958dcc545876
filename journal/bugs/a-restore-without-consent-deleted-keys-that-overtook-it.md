# A restore without consent deleted keys that overtook it

2027-01-09

**How it showed.** An independent tester of the operator's commands wrote to an empty group while `restore` ran over a slow link, without `--replace`. It exited 0, and nine confirmed keys were gone.

**Cause.** Only the command checked that the group was empty, one request before it closed the group. `import`, and `--replace` without `--from-group`, shared that check. `restore --prefix` dropped its guard for a value within a few bytes of the limit on a request.

**Fix.** The first step says whether it is only for an empty group, and the state machine checks that in the step that closes the group. Earlier logs lack the field, and replay as before. A value that leaves no room for its guard is written only with `--replace`; that it has no lease is then checked one request earlier.

**Test.** `TestARestoreForAnEmptyGroupClosesNoOther` in `internal/kv`; `TestARestoreWithoutConsentSparesAWriteThatOvertakesIt` and `TestRestoreOfAPrefix` in `internal/cli`.

**Cost.** A field in `RestoreRequest`, and an error code.
