# The 77 promises, and how they held

2027-01-07. This was a page of the manual at `ad3443f`.

Every promise of the requirements and the documents, at full strength, as listed by somebody who did not write the code. An admitted limit counts as a broken promise.

**At `dcfe802` and `d2311e2`, 36 held and 41 were broken.** The broken ones come from [the known issues](../../docs/LIMITS.md), some of which lose data, and from [the limits](../../docs/LIMITS.md).
An independent tester recorded what clients sent and got back while replicas failed under load, and judged the records against this list. **Every run was on one machine,** with each replica its own process, and most faults
ran once. "Held" means only that these runs did not break it. [The results](2027-01-07-the-final-check.md) say what was run. All of it ran at `dcfe802`, which the figures are from, but for the run at full size.
That, and six of the suites once more, ran at `d2311e2`, which differs in the shipped code only by [a short wait after a pause](../bugs/the-wait-after-a-pause-held-writes-too-long.md). The shipped code has not changed since.
A result that names `f1ab0d1` is from [the check before](2027-01-07-the-check-after-the-last-fixes.md), and one that names `72c5e5f` from [the one before that](2027-01-07-the-last-check.md). [Earlier runs](2027-01-05-promises-at-full-size.md) were on nine machines.

| | promise | guarded by | result |
| --- | --- | --- | --- |
| P1 | A write is acknowledged only after a majority has applied it and synced it to disk. | `TestFlipInStoredSkipsNoWrite`, `TestRootThatNoEntryGaveIsNotSignedFor`, `TestWriteWhoseAuthorIsCorruptIsNotConfirmed` | Held. Every write waited for a slowed sync on a majority, and power cuts that drop unsynced data lost none. |
| P2 | An acknowledged write survives crashes, restarts and power cuts of any number of replicas. | `TestBlackoutAfterWhichAllReturnKeepsTheEpoch`, `TestRestartKeepsDataAndEpoch` | Held. Of 210,413 acknowledged writes that were checked, none was lost to a crash, restart or power cut. (A majority that starts before its volumes are mounted looks wiped, which is counted under P24.) |
| P3 | An acknowledged write survives any partition or pause. | `TestServiceOutlivesOddPartitions`, `TestFixedSeedsHold` | Held. None of those writes was lost to a partition, a one-way link, a pause or a hung disk. |
| P4 | An acknowledged write survives any corruption of the memory or files of any minority, old and foreign disks included. | `TestWritesOutliveScrambledMinority`, `TestWritesOutliveDestroyedMinority`, `TestFourBootOnAnyDisks` | **Broken.** Known issue, which only its test shows: one replica whose memory and files are all forged to agree can undo a write. Wipes, random damage and old disks on a minority lost none. |
| P5 | With no corruption at all, nothing that a client sends and no edit of the configuration makes the group lose an acknowledged write. | `TestCollidingOverwriteSurvivesARestart`, `TestEditedGroupSizeIsRefused` | **Broken.** Known issue, not shown end to end: a client that has a stolen replica's hash key can make values that collide, and so undo a write; its test shows only that the key is not replaced. Colliding values without that key (in the project's own tests), overload and an edit of the group's size lost no write. |
| P6 | Reads are linearizable, through every API and every replica, serializable ones too. | `TestFixedSeedsHold`, `TestOneOldDiskWaitsForAnotherHolder`, `TestReplacedMachineThatStillRunsAnswersNoStaleRead` | **Broken.** Known issue, seen in this run: when both holders of a write, in a group of three, booted on old disks, a read gave the old value. Not seen in this run: [empty disks that come too soon](../bugs/a-wait-did-not-count-while-replicas-checked-their-data.md) can do the same (P16). |
| P7 | Within 30 s of the end of any fault, with a majority up and connected, every live replica serves requests. | `TestEverySizeOutlivesWhatItShould`, `TestEmptiedReplicaServesAndHeals` | **Broken.** Known issue, seen in this run: after a power cut, four of five replicas waited over 30 s for the one that stayed dead. Another, not seen in this run: on a thin link, copies of a large list of revocations can hold up a refill for over two minutes. Others: [a hung disk under standard error](../bugs/a-stalled-reader-of-the-log-stopped-a-replica.md), or a slow predecessor, can keep a replica down (P59). After every fault of the recorded suites all served within 30 s, though wiping eight of nine stalled writes for 26. At full size all served within 19. |
| P8 | Within the same 30 s every live replica has one and the same state. | `TestDigestsSplitThreeWaysAreCuredByReplay`, `TestDifferentRotOnEveryDiskLosesNothing` | **Broken.** Known issue, seen in this run: after a power cut, the group settles on no state while a machine stays dead. After every fault of the recorded suites all agreed within 30 s, and at full size within 22. |
| P9 | The group converges from any starting state of its memory and disks, with no operator. | `TestScramblerReachesEveryField`, `TestRotThenPowerCutNeedsNobody` | **Broken.** Known issue, seen in this run: a replica whose supervisor was killed outright stayed down, for want of a service manager. Another, which only its test shows: a replica whose data directory cannot be used needs an operator. Every replica came back by itself from the damage to memory and files in the recorded suites. |
| P10 | No request or stream of requests stops the group, or makes a worker crash. | `TestOneRequestIsBounded`, `TestEndOfALeaseWithMillionsOfKeys`, `TestOneClientsWatchesHoldUpNobodyElse` | **Broken.** Known issue, seen in this run: the end of a lease of 450,000 keys held up others' reads for 2.8 s. |
| P11 | With no fault, a converged group has no election, repair or new epoch. | `TestFixedSeedsHold` | **Broken.** Known issue, not seen in this run: a flood of renewals can change the leader; its test shows only that other writes slow down. A calm spell of 12 s under load had no election, repair or epoch. At `f1ab0d1`, on overloaded cores, a follower once left `serving` for 39 ms, and counted 435 bytes of repair. |
| P12 | A replica on the minority side of a partition, or in doubt, answers no request of any kind. | `TestMinorityRefusesAndEndsItsStreams`, `TestDoubtWaitsForAHolderAndTheWriteSurvives` | Held. None of over 28,000 calls to a replica that was in a minority or in doubt was answered. |
| P13 | No answer comes from corrupt or unconverged state. | `TestStateForgedBetweenEntriesIsNotBelieved`, `TestOldDiskCatchesUpBeforeItVotes` | **Broken.** Known issue, seen in this run: a group of three answered from old state after both holders of a write booted on old disks. |
| P14 | Every reply carries an epoch and an index, those of watches, leases, locks, elections and maintenance too. | `TestEveryReplyPassesTheBackend`, `TestGatewaySnapshotHasHeaders` | Held. All of 1.5 million replies carried an epoch and an index. |
| P15 | Neither ever falls for any client, on any replica, in any kind of reply. | `TestDestroyedGroupComesBackEmptyAboveAllItsStamps`, `TestMinorityOfSlowClocksDoesNotLowerTheEpoch` | **Broken.** Known issue, seen in this run: the epoch fell when two of three replicas were wiped and had clocks a day behind, with the third away. |
| P16 | Whenever acknowledged data is lost, a new epoch announces it before any answer shows the loss. | `TestDestroyedMajorityAnnouncesANewEpoch`, `TestNoLossIsSilent` | **Broken.** Known issue, seen in this run: a write was lost with no new epoch when both of its holders, in a group of three, booted on old disks. At `72c5e5f` so was one in a group of nine, when one holder had an old disk and the other four came back empty within a few seconds of it. That case passed in this run, but those seconds still [do not count while every log is being read](../bugs/a-wait-did-not-count-while-replicas-checked-their-data.md). |
| P17 | A replica's memory stays within 1.5 times the state plus 512 MiB, whatever its counters say. | `TestMemoryUnderAttack`, `TestFootprintCountsWhatIsThere` | **Broken.** Known issue, seen in this run: 64,000 watch streams took a replica with no data to 1,356 MiB, against a bound of 512. Not seen in this run: [garbage that is collected late](../bugs/garbage-took-a-replica-past-its-bound-on-memory.md) can pass the bound too. The bound held in every recorded suite, and at full size. |
| P18 | When many replicas see one inconsistency there is one reset, and not several. | `TestNineWhoSeeOneInconsistencyMakeOneQuickReset`, `TestLeaderThatFaltersWhileFoundersFetchCostsNoSecondEpoch` | Held. No fault caused more resets than it was allowed. |
| P19 | A reset does not stall writes for 2 s. | `TestNineWhoSeeOneInconsistencyMakeOneQuickReset` | **Broken.** Known issue, seen in this run: wiping five of nine replicas stalled writes for 15 s on overloaded cores, and for 19 s at full size. A reset with the data whole took under 0.5 s. |
| P20 | A 3 s pause of two of nine replicas, under load, changes the leader once at most. | `TestPauseOfLeaderAndOneMoreCostsOneElection` | Held. Each such pause changed the leader once at most, and stalled writes for under 0.3 s, at full size too. |
| P21 | With counters near 2^64 in memory or on disk, a dead leader is still detected and replaced. | `TestCountersAtTheirLimitStillDetectDeadLeader` | Held. With counters near their limit, a dead leader was replaced with at most 0.29 s between writes. |
| P22 | Repair fetches checksummed pieces in proportion to the damage, and not whole snapshots. | `TestManySmallHolesAreFilledTogether`, `TestSlowRefillDoesNotFetchTheSameRecordsAgainAndAgain` | Held. One flipped bit was repaired by fetching 0.6 MB of a state of 35. |
| P23 | All the above holds on nine replicas with 2 GB, 20,000 controllers and 50,000 operations a second. | `test/witness` with `SIZE=2GB RATE=50000`, by hand | **Broken.** Known issue, seen in this run: in [one run at full size](2027-01-07-the-final-check.md#at-full-size), at `d2311e2`, a reset stalled writes for 19 s, and the other broken promises above count here too. While a minority failed, 49,947 operations a second were served. All served within 19 s of each fault. No answer was wrong, and no write was lost unannounced. |
| P24 | Crashes, power cuts, partitions, changes of leader and damage to a minority never open an epoch, unless `give_up_after` is set. | `TestPowerCutWithFourBadDisksKeepsTheEpoch`, `TestChangeOfLeaderIsCountedAndKeepsTheEpoch` | **Broken.** Known issue, seen in this run: a majority that started before its volumes were mounted opened an epoch without their data. Others, which only their tests show: a reboot beside a full disk, beside [a very slow one](../bugs/a-boot-beside-a-very-slow-disk-costs-an-epoch.md), or beside a wiped minority that is over 15 s late in all, can open an epoch, which loses nothing. No recorded fault opened an epoch that it should not. |
| P25 | The index rises by exactly one for each request that changes a key, and jumps only at a new epoch. | `TestMachineAgreesWithModelAndTwin`, `TestOrdinaryRemovalsTakeOneRevision` | **Broken.** Known issue, seen at `f1ab0d1`: revoking one lease of 300 MB raised the index by three. In this run a lease of 450,000 small keys took one revision. |
| P26 | An epoch's record covers every write that it lost: `keelhaul epochs` and `MayHaveLost` never call a lost write safe. | `TestWhatAnEpochMayHaveLost`, `TestRecordDoesNotHideALossBehindUncommittedEntries` | Held. Of 210,413 acknowledged writes, none that an epoch lost was called safe. |
| P27 | A new epoch keeps all that the replicas present could still supply. | `TestDestroyedMajorityResetsOnceAndKeepsWhatSurvivorsHave`, `TestResetWaitsForASurvivorBehindALongQueue` | **Broken.** Known issue, seen in this run: when the last copy of a chunk was lost, 300 puts to other keys were given up, since they followed a comparison with a lost value. With no such comparison, 500 of 500 later puts were kept. |
| P28 | Writes that an epoch gave up never come back. | `TestHoldersSetAsideAWriteThatWasGivenUp`, `TestGroupDoesNotGoBackToAHigherEpochThatItHadForgotten` | **Broken.** Known issues, not seen in this run: writes that an epoch gave up [come back](../bugs/a-write-that-was-given-up-came-back.md) if every replica of that epoch loses its data before their holders return, and after an epoch that was taken from wrong clocks, the history that it gave up can win. In 128 comparisons of listings of the keys, no write that had been missing came back. That check [has gaps](2027-01-07-the-final-check.md#what-was-weaker-or-not-run). |
| P29 | A returning replica keeps the writes that an epoch gave up, and `keelhaul export` prints them. | `TestLateSurvivorsCanExportAllThatTheyHeld`, `TestAHistoryIsNamedForItsOwnEpoch` | **Broken.** Known issues, which only their tests show: a late replica does not set aside a write that it has only in memory, without its mark an export that stops at a hole exits 0, and a history that is [set aside twice](../bugs/a-history-that-is-set-aside-twice-can-lack-records.md) can keep its hole. Every export in this run had all the writes that were given up. |
| P30 | In doubt the group waits and says for whom; when one holder returns it goes on with nothing lost. | `TestDoubtWaitsForAHolderAndTheWriteSurvives`, `TestPowerCutWithFourDeadWaitsUntilTwoReturn` | Held. Each wait named the absent replicas, and ended with nothing lost when a holder returned. |
| P31 | Doubt ends in a new epoch if `give_up_after` is set, also during the outage, or if the absent replicas are replaced. | `TestGiveUpAfterEndsAWait`, `TestReplacingTheDeadEndsAWaitInANewEpoch` | Held. Setting a time to give up, and replacing the absent replicas, each ended doubt in one new epoch. (Empty disks that come within the first seconds are not taken for replacements, which is counted under P16.) |
| P32 | A client that has seen a later state makes a group that went back unawares open a new epoch. | `TestARollbackIsNeverReturnedAndItsProofIsPresented`, `TestAClientThatOnlyWatchesPresentsTheSealOfItsLastChange` | **Broken.** Known issues, which only their tests show: a client's proof opens no epoch if it comes after a further election and a trim of the log, and a replica that passes it on can lose it during an upgrade. On real processes, a proof that came sooner opened one. |
| P33 | Wrong or jumping clocks cost no safety. | `TestMinorityOfSlowClocksDoesNotLowerTheEpoch`, `TestClockThatJumpsEndsNoLeaseEarly` | **Broken.** Known issue, seen in this run: clocks that were a day behind on a wiped majority made the epoch fall. |
| P34 | A write that is refused, or fails with any error but a timeout or an unknown outcome, never takes effect. | `TestErrorsTellTheTruth`, `TestLockThatHasJoinedNeverSaysNotExecuted` | Held. None of 61,487 refused writes took effect. |
| P35 | A write takes effect at most once; through Keelhaul's client, exactly once if there is no error, however often it is retried. | `TestEveryAddAppliesOnceThroughAnyFault`, `TestAForgottenWriteGetsNoNewNumber` | Held. None of 207,389 additions and over 206,000 unique writes took effect twice. (A lossy epoch can still open on the other branch of an answered transaction, which is counted under P13.) |
| P36 | Keelhaul's client reports an unknown outcome only if the caller gave up first, or across a reset. | `TestAWriteIsUnknownOnlyIfACopyMayHaveRun`, `TestReaderCannotEvictOthersSessions` | **Broken.** Known issue, which only its test shows: clients that together wait for over 128 MiB of responses can get unknown outcomes. All 260,819 recorded calls kept the promise. |
| P37 | Every request is atomic: a transaction's writes share one index, and a read of many keys is of one moment. | `TestTransactions`, `TestMachineAgreesWithModelAndTwin` | **Broken.** Known issue, seen at `f1ab0d1`: revoking one lease of 300 MB deleted its keys in three steps. In this run all 62,788 reads of many keys were of one moment. |
| P38 | The calls that ETCD.md lists answer as etcd 3.7.4 does, but for the differences listed there. | `TestSameAsEtcd`, `TestEtcdctl` | **Broken.** Known issue, seen in this run: a read of five keys from before a lease of 450,000 ended was refused. Others, which only their tests show: under TLS a gRPC client that also offers HTTP/1.1 is not served, and [a compaction can end an election's Observe](../bugs/a-compaction-ended-an-observer.md). The comparison with etcd passed. |
| P39 | A replica that runs answers or fails each request within about 3.5 s. | `TestOverloadIsRefusedAtOnceAndPasses`, `TestMinorityRefusesAndEndsItsStreams` | **Broken.** Known issue, seen in this run: in partial partitions, [requests that had waited in a queue](../bugs/a-request-takes-longer-to-fail-than-promised.md) took up to 4.8 s. Others, not seen in this run: on Linux before 6.9, a worker that is killed while its disk hangs leaves its connections silent, and a starved replica that is flooded with large puts can leave renewals unanswered for 5 s. Of 650,889 recorded calls, 56 took over 3.75 s, and none over the 5 s that the judge allows. |
| P40 | Keelhaul's client tells `OnEpoch` of each new epoch that it meets. | `TestEveryNewEpochIsAnnouncedOnce` | Held. The client reported all 77 changes of epoch that it met. |
| P41 | Damage to a request or reply on its way costs Keelhaul's client a retry and nothing else. | `TestAWatchNoticesAReplyThatIsLost`, `TestADamagedNameOfTheGroupCostsOneConnection` | **Broken.** Known issue, which only its test shows: while clients wait for over 128 MiB of responses, a lost reply can cost an unknown outcome. Bits that were flipped in a watch's replies cost no event. |
| P42 | The hash of a revision is equal on all replicas. | `TestSameAsEtcd`, `TestMachineAgreesWithModelAndTwin` | Held. 7,225 comparisons of hashes found no difference. |
| P43 | A `Router` sends each request to the group with its key's longest prefix, and refuses one that spans groups. | `TestRouter` | Held. With two real groups and a leader killed, keys went to the right group, and requests that span groups were refused. |
| P44 | A watch delivers every change once and in order, across any failure of replicas. | `TestAWatchMissesAndRepeatsNothingThroughAnyFault`, `TestDamagedQueueOrPageSkipsNothing` | **Broken.** Known issues, which only their tests show: corruption of the runtime can silence a watch, and two stock clients can skip events or fall silent. Over 570,000 checks found nothing skipped, repeated or out of order. |
| P45 | A notice of progress is never ahead of the events delivered, comes every 5 s to a quiet watch, and comes on request. | `TestProgressComesEveryFiveSecondsAndNeverBeforeAWatchBegins` | **Broken.** Known issue, seen in this run: [a watch that was owed history during a restore](../bugs/a-watch-is-silent-during-a-restore.md) was silent for 15 s, and then failed. Another, not measured in this run: a large deletion holds up notices of progress; its test shows that it holds up writes. In the recorded suites no notice was late, or ahead of the events. |
| P46 | A new epoch ends every watch, with the compaction error and a full header. | `TestNewEpochEndsAWatchAsCompacted` | Held. In 1,092 checks, no watch outlived its epoch or ended in the wrong way. |
| P47 | A replica that has not been serving for a second ends its watch and keep-alive streams. | `TestCutOffReplicaEndsItsStreams` | Held. All 35 streams on replicas that had stopped serving were ended in time. |
| P48 | A lease that is not revoked lasts for its whole TTL after each acknowledged grant or renewal. | `TestTimeSpentBeforeARenewalIsNotCountedAfterIt`, `TestCorruptTimersOnOneReplicaAtATimeEndNoLease` | **Broken.** Known issue, which only its test shows: a lease ends early if the clocks of a majority run fast. None did in 9,666 recorded grants and renewals. |
| P49 | A lease that is not renewed ends on time, with all its keys at once; an election adds nothing, and an outage only its length and about a second. | `TestLeaseEndsOnTime`, `TestLeasesThatExpireTogetherEndWholeAndInTurn` | **Broken.** Known issues, not seen in this run: [rounds of restarts](../bugs/rounds-of-restarts-make-a-lease-late.md) make a lease end late, and at `f1ab0d1` the keys of a lease of 300 MB went in three revisions. All 4,700 checks in this run found leases ending on time, with 1.5 s of slack. |
| P50 | A new epoch gives each lease its whole TTL again, and time in which a majority is down does not count against it. | `TestResetRestartsTimersAndVoidsVotes` | **Broken.** Known issue, seen in this run: the start of an outage counts against a lease, so one of 8 s lived for 6.5 s besides three partitions of 5 s. All 284 leases that met a new epoch had their whole time again. |
| P51 | The context of a lease or lock in Keelhaul's client ends before the group lets the lease run out. | `TestACutOffHolderKnowsBeforeItsKeysGo` | **Broken.** Known issue, which only its test shows: if the clocks of a majority run fast, a lease can end early, and so before its holder is told. With right clocks all 641 holders were told in time. |
| P52 | A lock has one holder at a time, and each holder's token is above all before it, across resets too. | `TestALockExcludesAndItsTokensRiseThroughAnyFault`, `TestTokenFromBeforeALossyEpochIsNotGivenAgain` | **Broken.** Known issues, not seen in this run: a stock client's [late Unlock](../bugs/a-replica-that-woke-ran-writes-that-were-given-up.md) can give a lock two holders, fast clocks on a majority can end a holder's lease early, and an epoch that falls takes the tokens with it. None of 1,077 recorded holders overlapped with the next. |
| P53 | `keelhaul lock` stops its command if the lock may have been lost, and otherwise exits as the command did. | `TestLockStopsItsCommandWhenTheLockIsLost`, `TestLockLeavesNoStepOfItsCommandAtWork` | **Broken.** Known issue, seen in this run: with `keelhaul lock` and its guard both killed, a step in another process group worked on beside the next holder. Others, which only their tests show: the guard [can kill late](../bugs/a-locks-guard-kills-late.md), [a step that `/proc` hides](../bugs/a-lock-did-not-stop-a-step-that-proc-hid.md) is not always stopped, and after its guard has died the command [stops an orphan that is not its own](../bugs/a-lock-waited-for-ever-after-its-guard-died.md). |
| P54 | `/readyz` is 200 when a request to that replica would be served, and otherwise 503 with the reason. | `TestReplicaIsReadyIfItCanForwardToOneThatHearsTheLeader`, `TestPortThatDropsEveryClientFailsItsProbe` | **Broken.** Known limit, seen at `f1ab0d1`: `/readyz` says `busy` only after 1.5 s, and while a lease of 450,000 keys ended, 3 of 25 puts failed just after it had said 200. A known issue, which only its test shows: a flip in a table of routes can make calls in JSON fail until the worker restarts, and nothing notices. Once, at `0b7430e`, it said 200 for 3 s after an injection into memory, while that replica served nothing. In this run's 10,295 recorded checks, with full disks too, it agreed with what requests got. |
| P55 | A replica says `serving` only if it votes and its copy is whole and current, or was a second ago; at one position all such have one digest. | `TestReplicaThatWakesFromAPauseDoesNotSayServing`, `TestReplicaThatWasCutOffSaysServingOnlyOnceItIsCurrent` | Held. In over 91,000 samples, also after pauses and partitions, a replica that said serving had the common digest, and in over 73,000 it was current. |
| P56 | `keelhaul status` fails unless a majority is serving. | `TestStatusShowsEveryReplicaAndNeedsAMajority` | Held. The command succeeded with five of nine serving, and failed with none. |
| P57 | The alerts page somebody when there is no majority, doubt or a new epoch. | `deploy/alerts_test.yml` | Held. On a live group, Prometheus fired the alerts for no majority, doubt and a new epoch, and none in calm. |
| P58 | The steps under Install give a serving group, and the unit keeps each replica running. | `./check deploy` | Held. The documented files gave a serving group of nine. The unit was not tried in this run. At `f1ab0d1` the documented steps gave a serving group of three under systemd, in a container, and the unit brought back replicas that were killed, hung or crashed. |
| P59 | Supervisor and worker replace each other if they crash or hang; SIGTERM, or a kill of the supervisor, stops both. | `TestWorkerIsReplaced`, `TestCrashedSupervisorIsReplaced`, `TestAStalledReaderOfTheLogStopsNobody`, `TestStopIsClean` | **Broken.** Known issue, seen in this run: a supervisor that was killed outright was not replaced. Others, which only their tests show: a start gives up on [a predecessor that takes over 10 s to exit](../bugs/a-replica-gave-up-on-a-predecessor-that-was-slow-to-exit.md), and [a hung disk under standard error](../bugs/a-stalled-reader-of-the-log-stopped-a-replica.md) keeps a worker from being replaced. The other kills and hangs of supervisors and workers in this run were made good. |
| P60 | A replacement machine with only a configuration and keys is admitted by itself, with no loss and no epoch. | `TestEmptiedReplicaServesAndHeals` | Held. Three replaced machines were admitted by themselves, with no loss and no epoch. (Empty machines that come late, to a group that has lost its majority of voters, open one, which is counted under P24.) |
| P61 | A seat moves to another address with no restart of the others. | `TestSeatMovesToAnEmptyMachineAtANewAddress` | Held. A seat moved to another address and back, with no restart of the others. |
| P62 | Restarting one replica at a time costs Keelhaul's client no request. | `TestRollingRestart`, `TestLargeRepliesAreRememberedUntilTheyArrive` | **Broken.** Known issue, which only its test shows: a restart can cost unknown outcomes while clients wait for over 128 MiB of replies. A rolling restart of nine cost no request. Nor, in [an earlier run](2027-01-07-the-last-check.md), did going from `052cb5e` to `72c5e5f`, back, and forward again. |
| P63 | A replica leaves files of a later format alone, and replicas of different wire formats do not connect. | `TestLaterFormatIsLeftAloneAndCorruptionInItsPlaceIsHealed` | Held. A replica left files of a later format untouched, and did not connect to a build with another wire format. |
| P64 | A backup taken while the group serves has every key, counter and lease as of one index, and one that fails leaves an earlier file alone. | `TestBackupUnderLoadAndRestore`, `TestBackupGoesOnWhereTheGroupSaidThoughTheResponseIsCorruptedMeanwhile` | Held. Three backups under load were exact, two of them with four replicas killed, and one whose group was paused left the earlier file alone. |
| P65 | A restore into this or a new group gives exactly the backup's keys, revisions and leases, in an epoch above both, and other requests are refused meanwhile. | `TestRestoreOutlivesFaults`, `TestGroupWithAFullQuotaTakesItsOwnBackup`, `TestFinalPairsRestoreWhatAllDoAndNeedNoMoreQuota` | Held. Restores into new groups, under load with the leader killed, and at a full quota gave exactly the backup's state. (A watch that opens meanwhile is silent, and not refused, which is counted under P45.) |
| P66 | A restore refuses a damaged file before it changes anything; one that is cut short ends after 20 s in an epoch that says so, and can be run again. | `TestInvalidBackupLeavesTheGroupAlone`, `TestRestoreThatIsLeftEndsInAnEpochThatSaysSo` | Held. A damaged file was refused, and a killed restore ended in an epoch and could be run again. |
| P67 | `keelhaul import` copies etcd's keys with their revisions and its leases with their ids, and later indexes are higher. | `TestImportWhileEtcdIsWritten` | Held. An import from etcd kept revisions and leases, and a value that was too large was refused with nothing changed. |
| P68 | The quota changes when a majority is configured alike; a lower one deletes nothing, and refuses only writes that add. | `TestSettingsFollowTheMajorityAndThenRest`, `TestQuotaRefusesOnlyGrowth` | Held. A lower quota took effect with a majority, deleted nothing, and refused only writes that add. |
| P69 | With a majority of disks full, requests are refused and `/readyz` says why; with room again, service returns with no restart and no loss. | `TestFullDisksAreNamedInTheRefusal`, `TestReplicaOutlivesALongSpellOfFullDisk` | Held. With five of nine disks full, requests were refused, `/readyz` said why, and service returned with no restart or loss. |
| P70 | A replica's disk stays within 3 times the state plus 1 GiB, with no chores. | `TestHistoryTrimsItself` | **Broken.** Known issue, which only its test shows: histories that lossy epochs have set aside can take a disk past the bound. No disk passed it in the recorded runs. |
| P71 | Peers always authenticate each other, and off loopback a client needs a certificate of this group. | `TestEachWayIn`, `TestAStolenReplicaIsShutOut` | **Broken.** Known issues, which only their tests show: with a revoked replica's secret and a client's valid certificate a thief can force new epochs, and a client takes a revoked replica for a good one. Strangers were refused. |
| P72 | A client with prefixes can read and change nothing outside them, and nobody else's lease, on any replica and under any fault. | `TestLimitedClientCannotTakeOverALease`, `TestNarrowedClientCannotDeleteKeysByRevokingItsOldLease` | Held. Over 211,000 tries under faults gave a limited client nothing outside its prefixes, and in the project's own test it could not take over another's lease. |
| P73 | A revoked client's requests, watches and renewals end at once where the command reaches, and elsewhere within 0.25 s of being in touch with the group. | `TestRevocation`, `TestAReplicaThatIsBehindServesNoRevokedClient` | **Broken.** Known issue, which only its test shows: the list of revocations can fill up. The command is then refused, and the certificate stays good. Another, whose test plays the earlier program: after two large lists have met, an earlier program can issue a certificate that a `revoke` misses. With a large list, [a starved replica](../bugs/a-large-list-of-revocations-fills-a-thin-link.md) can fail every `cert revoke` for a minute. In 9,855 checks, also with four replicas away, a client whose revocation was accepted was shut out in time. |
| P74 | A revocation outlives restarts and wipes, and a new epoch if any replica kept running or has the list among its credentials. | `TestAListOnDiskOutlivesTheStateAndAllMemory`, `TestListsFromSeveralCopiesOfTheAuthorityAreAllObeyed` | Held. A revocation outlived the wipe of eight replicas and the new epoch that followed. |
| P75 | Renewing a client's or a replica's certificate needs no restart, and costs Keelhaul's client no request. | `TestRenewalCostsNoRequest` | **Broken.** Known issue, which only its test shows: after this program's `cert revoke --old`, an earlier program's `cert renew` makes keys that upgraded replicas refuse. With this program alone, renewing the certificates of nine replicas and a client needed no restart and cost no request. |
| P76 | What clients can make a replica hold is bounded as ETCD.md's table says, and those who hold most are closed first. | `TestMemoryUnderAttack`, `TestThePrincipalThatHoldsMostGoesShort` | Held. What a client could hold stayed bounded under the scripts of the mended bugs, and under the 27 attacks of the project's own test. That test does not measure the table's rows, and they were not tried one by one. |
| P77 | The HTTP port is read-only, and shows no keys or values. | `TestHTTPTellsHowThingsStandAndShowsNoData` | Held. No key was on any of four pages of nine replicas. |
