# Commands gave up in a short overload

2027-01-10

**How it showed.** A tester who ran the operator's tools on nine separate machines found it, and repeated it at a small scale. While a group refused 14 to 82% of its calls, `backup`, `restore` and `revert` failed after 2 to 16 s, with `--timeout 5m`. A backup lost all that it had read,
and a prefix was left partly put back. The error blamed "too many calls in flight", though a backup has one, and advised checking TLS.

**Cause.** The commands used the client as a controller does. That repeats three refused calls, and one more for every ten answers, so that a fleet adds little to an overload.
No command repeated a call that had ended that way.

**Fix.** `Config.Patient` makes a call wait until its time is up, and every command sets it in the one place where it connects. The call keeps its place in its session, so a write still applies once.
A call whose time ends after such refusals says "it is overloaded". The same mistake was in three more places:
- A backup failed when compactions had overtaken it three times. It now begins again until `--timeout` has passed since the first time.
- `restore --prefix` and `revert` failed if the index at which they listed the prefix was compacted. They guard each key by itself, so they now go on at the present.
- `restore --prefix` ended with "Nothing was changed" after it had changed keys.

A restore of 2 GB on cheap machines had shown two more ways to give up too soon, both in `Spread`. An election broke every lane, and none was used again, so all pages then went through one replica's link.
A lane now only rests. And a page that was sent to a lagging replica waited there until the restore had ended, since a client sends no copy of a large call. It is now asked again.

**A wrong guess.** The first plan was to use the pauses of a lock's waiter, 0.5 to 4 s. But a restore ends after 20 s without a step. That is about eight tries, and with 82% refused, one step in five would fail them all.
The pauses are 20 to 250 ms.

**Test.** `TestCommandsWaitOutAnOverload`, `TestACommandWhoseTimeIsUpNamesTheOverload`, `TestAPatientClientWaitsOutAnOverload`, `TestABackupBeginsAgainUntilItsTimeIsUp`,
and two cases of `TestASpreadRestoreFillsEveryLinkAndOutlastsDeadReplicas`.

**Cost.** A command sends about five calls a second to a group that refuses them all. The file of a backup keeps what each try had read, so it can grow by what the link carries in one `--timeout`.

**Left.** A restore whose command is paused or cut off for 20 s still ends, with the old keys in place.
