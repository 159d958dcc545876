# Attempts to break the fixes of the tools

2027-01-09

An independent tester, a model, read the fixes to the operator's commands, the formats, the audit trail and revocation, and tried them on unchanged programs as separate processes.
Most runs were at `a461254`. Every find, and the upgrade, was also run at `5f250aa`. The earlier release is `776f9d9`. Groups had one to four replicas, on loopback.

## Finds

Each repeated, and passed without its trigger. All five were open at `5f250aa`.

| what happens | cause | new with the fix |
| --- | --- | --- |
| `export --requests` without `--after` lists 75 of 300 lost writes, warns of nothing and exits 0, if the history has a checkpoint. Its help says that it prints the log's writes, but also that it fails if the list may lack anything. | Only `--after` asks whether the checkpoint has lost writes. | no |
| An intermediate is revoked, and then taken out by `trust remove`. A device of a trusted intermediate below it writes again, if it sends only its own certificate. | Ancestors are sought only among the certificates that are trusted or sent. | no |
| An edit from `256MiB` to `512MiB`, with no empty line added, still counts as damage. If one bit then flips in the client port, the replica obeys both changes and drops its alarm. | `beyondChance` adds up the changed digits of all values. | yes |
| While one `bundle` waits for its pipe's reader, a second also gets the seat's mark. Both exit 0 in silence. No loss of data was shown. | Nothing is locked meanwhile, and `TakeMark` takes an absent mark for success. | yes |
| The new `restore`, without `--replace`, deleted a confirmed key in 7 of 140 races against a group that still ran the earlier release. | That release ignores `only_if_empty`, and the command does not notice. | no |

## What held

| fix | what was tried |
| --- | --- |
| `bundle` and `up` | A replica that ran with its mark elsewhere; a linked data directory with a stranger's file; a reader that leaves; a full device; a second `up`. No data was deleted. |
| Preconditions | 140 races of `restore` with a writer, and 40 of `import` from a real etcd, lost no confirmed key. A prefix was restored at a full quota. |
| `export` | 220 flips, cuts and overwrites of histories, half of them in one by the earlier release, and five overwrites of a checkpoint. None left a write out with exit 0. Audited writes showed once, and refused ones not at all. |
| Backups beside compactions | Those overtaken once or twice restored to the group's exact keys. One overtaken three times failed, and its file was refused. |
| Flags | About 20 empty, zero or tiny values. An empty `--prefix` is refused, and `bench` still takes its documented zeros. |
| Edits | `8GiB` to `1MiB` and the like count as edits, also with CRLF and in UTF-16. `bundle` took 19 of 27 other spellings of a configuration. It refused the rest, of which only a missing last line break is ordinary. |
| Format 4 and 32 bits | Three replicas were upgraded one at a time under load, two of them to 386. The earlier program called upgraded files `outdated`. Then came 18 starts as 386, on files with huge lengths in them or sizes of over 2 GiB, and a blackout. All 7,208 confirmed writes stayed, no read was stale and no stamp fell. |
| Audit trail | 18,290 writes to two trails, one of them full, under 14 pauses and kills and a blackout. Each write had one record, or lay in a reported gap. |
| Revoked intermediates | With the whole chain trusted, the device is refused whether or not it sends the chain. |

## Tests and judges that were changed

These verdicts come from reading. Files that only gained tests are left out.

| test | as strict as before? |
| --- | --- |
| `TestAChangeThatKeepsTheLengthIsDamageAndSaysHowToConfirmIt` | **Looser, by design.** `:23` to `:33` is now an edit. Two nearer cases replace it; neither has an edited value beside a flipped digit. |
| `TestRestoreOfAPrefix` | Stricter on races. **One expectation is reversed:** the largest value now needs `--replace`. |
| `TestMakeArchives` | The assertions are the same, and it adds a roll call and a backup. It takes its lock before the restore, so the archives of format 3 have no lock that was taken in their last epoch. |
| `TestRequestsThatWaitForALookAtTheRevocationsCount` | Yes. It waits before the same load and the same assertions. |
| `TestAnotherGroupsBackupReplacesDataOnlyIfThatGroupIsNamed`, `TestABackupThatNamesNoGroupIsNotTakenForTheGroupsOwn` | Stricter: each demands another refusal. |
| `TestAFlagThatWouldNotMeanWhatWasTypedIsRefused` | Stricter. `--limit 0` moved from accepted to refused. |
| `TestStatusShowsEveryReplicaAndNeedsAMajority`, `TestStatusOfAddressesHidesNoGroup` | Yes; the second is stricter. |
| `TestExportFailsIfRecordsLieBeyondAHole`, `TestASeatArrivesWhereTheUnitLooksForIt` | Stricter. |
| `TestExportShowsEachWriteOnce`, `TestLaterFormatIsNotCalledDamage`, the renamed golden files | Yes. |
| The tests of earlier formats, in `protocol`, `replica` and `test/upgrade` | Stricter: formats 2 and 3. |
| `broker_test.go`, `share_test.go`, `keys_test.go`, `wear_test.go`, the injector | Yes: the same values on 64 bits. |
| Eight expected failures | Stricter: each demands its symptom. |
| The judges of the bench, the simulator and the witness | Stricter: each excuses fewer losses. But the bench's report no longer mentions a new epoch that announces no loss. |
| `./check` | Stricter, with no cache and a step for 32 bits. The race step has the same packages, but patches Go's timers. |

## Leads

- `bundle` says that a seat "has been bundled or has run", and gives no mark, if the earlier release made its directory, or if its data directory has a `lost+found`.
- A SIGTERM while `bundle` waits for a reader spends the mark, though nothing was read.
- `export --requests` prints a producer's duplicates. It has no line for a restore, so a lost restore may not show; that was not tried.
- By reading, a revoked intermediate that was never trusted does not reach a trusted one below it, unless the device sends it.
- By reading, `restore --prefix --replace` checks and writes the largest value in two steps.
- Not tried: nine replicas, real ARM machines, `join` and its setgid directory, `status --http`, kept hosts at a renewal, and the start of a trail's gap after a lossy epoch.
