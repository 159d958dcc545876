# `restore` replaced another group than that of its `--dir`

2027-01-10

**How it showed.** A tester of the operator's tools had the variables lead to the live group, and named a scratch group with `--dir`, as for `status` or `cert`. `restore --replace` exited 0, and the live group lost its later writes.

**Cause.** `--dir` was opened only to sign a list again, and never compared with the group that answered.

**Fix.** With `--dir`, the endpoints must say that they are of that very site, or nothing is changed.
At first that refused every replica of the previous release, which sends no id of its site, as a tester of the fix found. Such an endpoint is now judged by its group and its members' addresses.

**Test.** `TestARestoreReplacesOnlyTheSiteOfItsDirectory`.
