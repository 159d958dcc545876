# A mirror looked well with nothing to restore

2027-01-10

**How it showed.** Testers of the operator's tools found four ways, and read a fifth in the code.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| Given a new key, and restarted while it caught up, it took no base for that key. | It compared only the last frame's keys. | It compares the base's, and each later file's. | `TestAMirrorThatIsRestartedWhileItCatchesUpTakesABaseForANewKey` |
| Under systemd it kept a certificate that was renewed and revoked. | The unit copies keys at a start, and only a first refusal ended it. | With such copies, any lasting refusal ends it. Without, it waits, since nobody would start it again. | `TestALastingRefusalEndsOnlyAMirrorThatWillBeRestarted` |
| It dropped the files of a restore that had closed the group. | It knew of no reader. | A restore locks the first file of its chain, and files go in order. | `TestAReaderHoldsItsFiles` |
| A gap at its start raised no alert. | `increase()` misses what is counted before the first scrape. | The alert also fires on any count in a process's first hour. | `deploy/alerts_test.yml` |
| During a new base, damage to the last whole one went unseen. | It read only the newest chain. | It reads the one that a restore would use. | `TestDamageToTheLastWholeBaseShowsWhileTheNextIsUnderWay` |

**Cause.** It judged itself by the last piece that it had stored.

**Fix.** It goes by what a restore could get now, as the table says.

**Test.** Each row has its own.

`mirror check` also counted keys that a large deletion had yet to clear away, and now says "at most".

**Wrong guess.** We first meant a restore to keep every file open. A chain can have thousands, and one lock does as much.

**Cost.** A restore that hangs keeps files past `--keep` and `--max-size`.
