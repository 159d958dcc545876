# An old copy of the directory gave wrong answers

2027-01-09

**How it showed.** An independent tester of the operator's commands worked in a copy of the group's directory from before some changes. `cert confirm` said `Revoked` without asking two new members, and `go-on` could not name one. `init --authority` let in a client that another copy had revoked. `member add` asked for a bundle that the copy could not make.

**Cause.** Only `member` asked the group for its manifest, and only `cert` for its revocations. A listed member was taken to have its files in this copy.

**Fix.** `cert revoke`, `cert confirm` and `go-on` first learn the manifest. `init --authority` first learns the revocations, and says so if no replica answers. `member add` makes the files that the copy lacks.

**Test.** `TestAnOldCopyOfTheDirectoryLearnsWhatItNeeds` in `test/members`.

**Cost.** These commands wait up to 2 s more for a member that is silent.
