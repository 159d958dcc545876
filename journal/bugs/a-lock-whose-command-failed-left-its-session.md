# A lock whose command failed left its session

2027-01-06

**How it showed.** An independent tester of [the fix for closed clients](closed-clients-left-their-sessions.md) ran `keelhaul lock x -- false` 20 times,
and found 20 sessions.

**Cause.** To pass on the command's status, the program exited without closing its client.

**Fix.** It closes the client first.

**Test.** `TestLockWhoseCommandFailsLeavesNoSession`.
