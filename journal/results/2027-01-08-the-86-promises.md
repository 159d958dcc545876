# The 86 promises in full

2027-01-08

Every promise of the requirements and the manual, at full strength, as listed by an independent tester. [PROMISES.md](../../docs/PROMISES.md) merges them, and has their known exceptions and results.

| | promise | guarded by |
| --- | --- | --- |
| P1 | A write is acknowledged only after a majority has applied it and synced it to disk. | `TestFlipInStoredSkipsNoWrite` |
| P2 | An acknowledged write survives crashes, restarts and power cuts of any number of replicas. | `TestBlackoutAfterWhichAllReturnLosesNothing` |
| P3 | An acknowledged write survives any partition or pause. | `TestServiceOutlivesOddPartitions` |
| P4 | An acknowledged write survives any corruption of the memory or files of any minority, old and foreign disks included. | `TestWritesOutliveScrambledMinority` |
| P5 | With no corruption at all, nothing that a client sends and no edit of the configuration makes the group lose an acknowledged write. | `TestCollidingOverwriteSurvivesARestart` |
| P6 | Reads are linearizable, through every API and every replica, serializable ones too. | `TestFixedSeedsHold` |
| P7 | Within 30 s of the end of any fault, with a majority up and connected, every live replica serves requests. | `TestEverySizeOutlivesWhatItShould` |
| P8 | Within the same 30 s every live replica has one and the same state. | `TestDigestsSplitThreeWaysAreCuredByReplay` |
| P9 | The group converges from any starting state of its memory and disks, with no operator. | `TestScramblerReachesEveryField` |
| P10 | No request or stream of requests stops the group, or makes a worker crash. | `TestOneRequestIsBounded` |
| P11 | With no fault, a converged group has no election, repair or new epoch. | `TestFixedSeedsHold` |
| P12 | A replica on the minority side of a partition, or in doubt, answers no request of any kind. | `TestMinorityRefusesAndEndsItsStreams` |
| P13 | No answer comes from corrupt or unconverged state. | `TestStateForgedBetweenEntriesIsNotBelieved` |
| P14 | Every reply carries an epoch and an index, those of watches, leases, locks, elections and maintenance too. | `TestEveryReplyPassesTheBackend` |
| P15 | Neither ever falls for any client, on any replica, in any kind of reply. | `TestDestroyedGroupComesBackEmptyAboveAllItsStamps` |
| P16 | Whenever acknowledged data is lost, a new epoch announces it before any answer shows the loss. | `TestDestroyedMajorityAnnouncesANewEpoch` |
| P17 | A replica's memory stays within 1.5 times the state plus 512 MiB, whatever its counters say. | `TestMemoryUnderAttack` |
| P18 | When many replicas see one inconsistency there is one reset, and not several. | `TestNineWhoSeeOneInconsistencyMakeOneQuickReset` |
| P19 | A reset does not stall writes for 2 s. | `TestNineWhoSeeOneInconsistencyMakeOneQuickReset` |
| P20 | A 3 s pause of two of nine replicas, under load, changes the leader once at most. | `TestPauseOfLeaderAndOneMoreCostsOneElection` |
| P21 | With counters near 2^64 in memory or on disk, a dead leader is still detected and replaced. | `TestCountersAtTheirLimitStillDetectDeadLeader` |
| P22 | Repair fetches checksummed pieces in proportion to the damage, and not whole snapshots. | `TestManySmallHolesAreFilledTogether` |
| P23 | All the above holds on nine replicas with 2 GB, 20,000 controllers and 50,000 operations a second. | `test/witness` with `SIZE=2GB RATE=50000`, by hand |
| P24 | Killed processes, partitions, changes of leader and damage to a minority open no epoch, unless `give_up_after` is set or `go-on` is run. A blackout opens a roll call's, which loses nothing. | `TestPowerCutWithFourBadDisksLosesNothing` |
| P25 | The index rises by exactly one for each request that changes a key, and jumps only at a new epoch. | `TestMachineAgreesWithModelAndTwin` |
| P26 | An epoch's record covers every write that it lost: `keelhaul epochs` and `MayHaveLost` never call a lost write safe. | `TestWhatAnEpochMayHaveLost` |
| P27 | A new epoch keeps all that the replicas present could still supply. | `TestDestroyedMajorityResetsOnceAndKeepsWhatSurvivorsHave` |
| P28 | Writes that an epoch gave up never come back. | `TestHoldersSetAsideAWriteThatWasGivenUp` |
| P29 | A returning replica keeps the writes that an epoch gave up, and `keelhaul export` prints them. | `TestLateSurvivorsCanExportAllThatTheyHeld` |
| P30 | In doubt the group waits and says for whom; when one holder returns it goes on with nothing lost. | `TestDoubtWaitsForAHolderAndTheWriteSurvives` |
| P31 | Doubt ends in a new epoch if the authority runs `go-on`, if `give_up_after` is set, or if the absent replicas are replaced. `go-on` loses nothing unless a majority is dead or damaged. | `TestGoOnEndsAWaitWithNoRestartAndLosesNothing`, `TestOnlyTheAuthorityOrdersAGroupToGoOn`, `TestGiveUpAfterEndsAWait` |
| P32 | A client that has seen a later state makes a group that went back unawares open a new epoch. | `TestARollbackIsNeverReturnedAndItsProofIsPresented` |
| P33 | Wrong or jumping clocks cost no safety. | `TestMinorityOfSlowClocksDoesNotLowerTheEpoch` |
| P34 | A write that is refused, or fails with any error but a timeout or an unknown outcome, never takes effect. | `TestErrorsTellTheTruth` |
| P35 | One call takes effect at most once; through Keelhaul's client, exactly once if it returns no error. | `TestEveryAddAppliesOnceThroughAnyFault` |
| P36 | Keelhaul's client reports an unknown outcome only if the caller gave up first, or across a reset. | `TestAWriteIsUnknownOnlyIfACopyMayHaveRun` |
| P37 | Every request is atomic: a transaction's writes share one index, and a read of many keys is of one moment. | `TestTransactions` |
| P38 | The calls that ETCD.md lists answer as etcd 3.7.4 does, but for the differences listed there. | `TestSameAsEtcd` |
| P39 | A replica that runs answers or fails each request within about 3.5 s. | `TestOverloadIsRefusedAtOnceAndPasses` |
| P40 | Keelhaul's client tells `OnEpoch` of each new epoch that it meets. | `TestEveryNewEpochIsAnnouncedOnce` |
| P41 | Damage to a request or reply on its way costs Keelhaul's client a retry and nothing else. | `TestAWatchNoticesAReplyThatIsLost` |
| P42 | The hash of a revision is equal on all replicas. | `TestSameAsEtcd` |
| P43 | A `Router` sends each request to the group with its key's longest prefix, and refuses one that spans groups. | `TestRouter` |
| P44 | A watch delivers every change once and in order, across any failure of replicas. | `TestAWatchMissesAndRepeatsNothingThroughAnyFault` |
| P45 | A notice of progress is never ahead of the events delivered, comes every 5 s to a quiet watch, and comes on request. | `TestProgressComesEveryFiveSecondsAndNeverBeforeAWatchBegins` |
| P46 | A new epoch ends every watch with the compaction error. A roll call's ends only those that have seen a revision in its gap. | `TestNewEpochEndsAWatchAsCompacted`, `TestAResumedWatchGoesOnUnlessItComesFromAGap` |
| P47 | A replica that has not been serving for a second ends its watch and keep-alive streams. | `TestCutOffReplicaEndsItsStreams` |
| P48 | A lease that is not revoked lasts for its whole TTL after each acknowledged grant or renewal. | `TestTimeSpentBeforeARenewalIsNotCountedAfterIt` |
| P49 | A lease that is not renewed ends on time, with all its keys at once; an election or an outage adds only its length and about a second. | `TestLeaseEndsOnTime` |
| P50 | A new epoch gives each lease its whole TTL again, and at most 0.75 s of each outage counts against it. | `TestResetRestartsTimersAndVoidsVotes` |
| P51 | The context of a lease or lock in Keelhaul's client ends before the group lets the lease run out. | `TestACutOffHolderKnowsBeforeItsKeysGo` |
| P52 | A lock has one holder at a time, and each holder's token is above all before it, across resets too. | `TestALockExcludesAndItsTokensRiseThroughAnyFault` |
| P53 | `keelhaul lock` stops its command if the lock may have been lost, and otherwise exits as the command did. | `TestLockStopsItsCommandWhenTheLockIsLost` |
| P54 | `/readyz` is 200 when a request to that replica would be served, and otherwise 503 with the reason. | `TestReplicaIsReadyIfItCanForwardToOneThatHearsTheLeader` |
| P55 | A replica says `serving` only if it votes and its copy is whole and current, or was a second ago; at one position all such have one digest. | `TestReplicaThatWakesFromAPauseDoesNotSayServing` |
| P56 | `keelhaul status` fails unless a majority is serving. | `TestStatusShowsEveryReplicaAndNeedsAMajority` |
| P57 | The alerts page somebody when there is no majority, doubt or a new epoch. | `deploy/alerts_test.yml` |
| P58 | The steps under Install give a serving group, and the unit keeps each replica running. | `./check deploy` |
| P59 | Supervisor and worker replace each other if they crash or hang; SIGTERM, or a kill of the supervisor, stops both. | `TestWorkerIsReplaced` |
| P60 | A replacement machine with only a configuration and keys is admitted by itself, with no loss and no epoch. | `TestEmptiedReplicaServesAndHeals` |
| P61 | A seat moves to another address with no restart of the others. | `TestSeatMovesToAnEmptyMachineAtANewAddress` |
| P62 | Restarting one replica at a time costs Keelhaul's client no request. | `TestRollingRestart` |
| P63 | A replica leaves files of a later format alone, and replicas of different wire formats do not connect. | `TestLaterFormatIsLeftAloneAndCorruptionInItsPlaceIsHealed` |
| P64 | A backup taken while the group serves has every key, counter and lease as of one index, and one that fails leaves an earlier file alone. | `TestBackupUnderLoadAndRestore` |
| P65 | A restore into this or a new group gives exactly the backup's keys, revisions and leases, in an epoch above both, and other requests are refused meanwhile. | `TestRestoreOutlivesFaults` |
| P66 | A restore refuses a damaged file before it changes anything; one that is cut short ends after 20 s in an epoch that says so, and can be run again. | `TestInvalidBackupLeavesTheGroupAlone` |
| P67 | `keelhaul import` copies etcd's keys with their revisions and its leases with their ids, and later indexes are higher. | `TestImportWhileEtcdIsWritten` |
| P68 | The quota changes when a majority is configured alike; a lower one deletes nothing, and refuses only writes that add. | `TestSettingsFollowTheMajorityAndThenRest` |
| P69 | With a majority of disks full, requests are refused and `/readyz` says why; with room again, service returns with no restart and no loss. | `TestFullDisksAreNamedInTheRefusal` |
| P70 | A replica's disk stays within 3 times the state plus 1 GiB, with no chores. | `TestHistoryTrimsItself` |
| P71 | Peers always authenticate each other, and off loopback a client needs a certificate of this group, or of an authority that it trusts. | `TestEachWayIn` |
| P72 | A client with prefixes can read and change nothing outside them, and nobody else's lease, on any replica and under any fault. | `TestLimitedClientCannotTakeOverALease` |
| P73 | A revoked client's requests, watches and renewals end at once where the command reaches, and elsewhere within 0.25 s of being in touch with the group. | `TestRevocation` |
| P74 | A revocation outlives restarts and wipes, and a new epoch if any replica kept running or has the list among its credentials. | `TestAListOnDiskOutlivesTheStateAndAllMemory` |
| P75 | Renewing a client's or a replica's certificate needs no restart, and costs Keelhaul's client no request. | `TestRenewalCostsNoRequest` |
| P76 | What clients can make a replica hold is bounded as ETCD.md's table says, and those who hold most are closed first. | `TestMemoryUnderAttack` |
| P77 | The HTTP port is read-only, and shows no keys or values. | `TestHTTPTellsHowThingsStandAndShowsNoData` |
| P78 | No client sees an entry that was applied and then undone. | `TestSealOnStatesThatWereUndoneReleasesNothing` |
| P79 | A group serves while it is warming, and damaged maps cost it only time. | `TestGroupServesWhileItIsCold`, `TestEveryMapIsDamaged` |
| P80 | A change of members loses nothing, opens no epoch, and outlives any fault at any step. | `TestAFaultAtEachStepOfAReplacement` |
| P81 | Members that were removed answer nothing, even if they are a majority of an earlier group. | `TestWipedFoundersDoNotReviveTheFirstGroup` |
| P82 | After a blackout with last words, seven of nine serve, and lose nothing to a minority of old disks. | `TestWarnedBlackoutWithTwoDeadAndFourOldDisksLosesNothing` |
| P83 | A write that names a producer applies once, however often and through whichever API or replica it is sent, across kills and blackouts. | `TestProducersWritesApplyOnceThroughFaults`, `TestReadingsCountOnceThroughKillsABlackoutAndARestore` |
| P84 | The HTTP API and the Python and C clients keep the promises on keys, watches and locks. | `test/controllers` |
| P85 | `restore --prefix` gives that prefix the backup's keys, while the group serves, and opens no epoch. | `prefix_restore` in `test/witness`, by hand |
| P86 | An audit trail has each change under its prefix once, with its values, time and author, or says that it is incomplete for that time. | `TestWhoChangedThisSetpoint` |
