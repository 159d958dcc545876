# State each known issue once, by its cause, and not in the README

2027-01-08

**Problem.** The README had 4,297 words, of which 3,530 were 89 known issues. `docs/LIMITS.md` told most of them again, and `docs/PROMISES.md` a third time.
The manual without the proof had 33,300 words, and 27 pages of results lay beside it.

**How we knew.** An independent tester who tried Keelhaul as an adopter would have left after the README. It had no line on installing, and the issue
that decides adoption, the wait after a blackout, was row 25. The README had changed in 112 of the last 372 commits.

**Options.** Moving the table to a page of its own would have kept the three copies, and an order that mixes the impossible with the unfinished.
Deleting the results and the pages on bugs would have lost the only record of several costs and methods. Neither was built.

**Choice.** Each issue was put in one of four classes: it can be ended (10); it is outside the fault model, with the argument why (19); it is an open fault (22);
or it is a plain limit (38). [LIMITS.md](../../docs/LIMITS.md) states the last three once, with the name of each expected failure, and `test/docs` demands
every such name there. The README says in a few lines what can lose data. The results moved into [the journal](../results/README.md), with the manual's last long
tables of promises, speed and healing. Journal pages need no longer cite code that exists, since each describes its own day; their links must still work.

**Wrong guesses.** The README marked 28 issues as having no possible fix. For rows 1 and 4 the loss is forced but the silence is not, and row 16's mark was wrong too.
Row 18 lacked the mark and deserved it.

## Where each went

The rows are in the order of the README at `ad3443f`, which has their full text and their links to [bugs/](../bugs/README.md). Names omit `TestKnownBug`. Five rules end the first class:

1. Every roll call opens an epoch, and keeps history.
2. A lease's time is bought by the replica's own claims.
3. Each hold of a Lock has its own key.
4. A reset goes on from all that the disk has.
5. Where the bytes cannot tell, take the safe reading.

| row | test | where it went in LIMITS.md |
| --- | --- | --- |
| 1 | WriteIsLostInSilenceIfAllItsHoldersGoBackOrAreWiped, AWaitDoesNotCountWhileEveryLogIsBeingRead | **ended** by rule 1 |
| 2 | OneLiarCanUndoAWrite | Outside the fault model |
| 3 | MachineRestoredWithItsMemoryHidesAWrite | Outside the fault model |
| 4 | ProofOfARollbackComesTooLateAfterAnElectionAndATrim | **ended** by rule 1, and the rest is row 3 |
| 5 | AnEarlierProgramsReadRunsThoughItsProofWasLost | **ended** by rule 1 |
| 6 | ALossyEpochCanOpenOnAStateThatNeverWas | Outside the fault model |
| 7 | AWriteThatWasGivenUpComesBackIfItsEpochIsWipedToo | Outside the fault model |
| 8 | MajorityWithTheSameFlipIsBelieved, GroupOfOneBelievesAFlipWhileItAppliesAnEntry | Outside the fault model |
| 9 | EpochFallsIfEveryCounterIsGoneAndClocksAreBehind | Outside the fault model |
| 10 | MemoryThatIsWrongAfterEachReplayOnAMajorityCostsAWrite | **ended** by rule 4 |
| 11 | AMajorityThatStartsBeforeItsVolumesAreMountedOpensAnEpoch | Outside the fault model |
| 12 | AWriteThatTurnsOnALostValueCostsLaterWritesToOtherKeys | Outside the fault model |
| 13 | ALostChunkJustAfterAnEpochCostsTheWritesOfThatEpoch | **ended** by rule 4 |
| 14 | ClocksThatRunFastOnAMajorityEndALeaseEarly | Outside the fault model |
| 15 | TheStartOfAnOutageCountsAgainstALease, AnOutageInWhichEntriesAreAppliedCountsAgainstALease | **ended** by rule 2 |
| 16 | AnUnlockThatTheNetworkDelaysEndsALaterHold, AWriteThatWasGivenUpDuringAThirdPauseIsRun | **ended** by rule 3, and the rest is outside the fault model |
| 17 | AClientThatResumesFromAHeaderSkipsTheHistoryThatItIsOwed | Outside the fault model |
| 18 | StockClientMissesAFlipBetweenTwoChecksums | Outside the fault model |
| 19 | AThiefKeepsTheHashKey | Outside the fault model |
| 20 | AClientTrustsARevokedReplica | Outside the fault model |
| 21 | AStolenSecretAndAClientsCertificateForceAnEpoch | Outside the fault model |
| 22 | AFailedRevocationTakesEffectLaterOnNewerCertificates | Open faults: certificates |
| 23 | TheListOfRevocationsCannotHoldAFleetWithLongNames | Open faults: certificates |
| 24 | AnEarlierProgramIssuesCertificatesThatAreRevokedAlready, AnEarlierProgramIssuesACertificateThatARevocationMisses | Open faults: certificates |
| 25 | MajorityDoesNotServeWhileAPossibleHolderIsAbsent | Open faults: recovery that is late |
| 26 | ARollCallWaitsForAPossibleHolderWhoseDataNeverArrives | Plain limits: waits that need an operator |
| 27 | AMajorityWaitsForFilesThatCannotBeRead | Plain limits: waits that need an operator |
| 28 | AWipedMajorityWaitsIfItsClocksDiffer | Plain limits: waits that need an operator |
| 29 | ABareMajorityWaitsForMemoryThatIsWrongAfterEachReplay | Plain limits: waits that need an operator |
| 30 | ProgramsThatReplayDifferentlyWaitUntilOneHasAMajority | Plain limits: waits that need an operator |
| 31 | AReplicaThatBootsBehindADeadLinkToTheLeaderGetsNoVote | Open faults: recovery that is late |
| 32 | ALeaderOnAThinLinkStaysIfOnlyAMinorityWrites | Open faults: load and thin links |
| 33 | LargePutsOnThinLinksCostElections | Plain limits: hardware |
| 34 | AReplicaThatIsBehindFetchesTheListOfRevocationsManyTimes | Open faults: load and thin links |
| 35 | HeartbeatsAloneOverfillAThinLink | Plain limits: hardware |
| 36 | AStartReadsTheWholeStateBeforeItServes | Open faults: recovery that is late |
| 37 | ADataDirectoryThatCannotBeUsedNeedsAnOperator | Plain limits: waits that need an operator |
| 38 | ALinkThatLeadsNowhereNeedsAMajorityOrAnOperator | Plain limits: waits that need an operator |
| 39 | SomeDamageToAConfigurationOrKeysNeedsAnOperator | Plain limits: waits that need an operator |
| 40 | ASealedDirectoryThatIsEmptyOrPartlyUnreadableNeedsAMajority | Open faults: recovery that is late |
| 41 | AFloodOfRenewalsSlowsHonestWrites | Open faults: load and thin links |
| 42 | AFloodOfHandshakesSlowsNewConnections | Plain limits: clients |
| 43 | AStreamWhoseGoroutineIsNeverWokenStaysSilent | Open faults: watches and calls that go silent or fail |
| 44 | AJSONRouteThatRotsWithoutAPanicIsNotHealed | Open faults: watches and calls that go silent or fail |
| 45 | AnElectionOfNodeHangsAfterANewEpoch | Open faults: watches and calls that go silent or fail |
| 46 | AWatchThatIgnoresErrorsIsSilentAfterAnOutage | Open faults: watches and calls that go silent or fail |
| 47 | AWatchWaitsForEverAtAGroupOfAnotherAuthority | Open faults: watches and calls that go silent or fail |
| 48 | ASupervisorThatDiesOutrightNeedsAServiceManager, AStartGivesUpOnAPredecessorThatTakesOverTenSecondsToExit | Plain limits: waits that need an operator |
| 49 | AHungDiskUnderTheLogKeepsAWorkerFromBeingReplaced | Plain limits: waits that need an operator |
| 50 | ResetWaitsTooLongOrNotLongEnoughForADiskThatIsBeingRead | Outside the fault model |
| 51 | AResetStallsWhileDataMoves | Open faults: recovery that is late |
| 52 | TheEntryThatSalvagesAStateIsUnbounded | Plain limits: epochs and exports |
| 53 | SplitDigestsStallWrites | Open faults: recovery that is late |
| 54 | ARefillCannotBeatItsLink | Plain limits: hardware |
| 55 | ClientsCanPassTheBoundOnMemory | Open faults: load and thin links |
| 56 | HistoriesThatAreSetAsidePassTheBoundOnTheDisk | Plain limits: epochs and exports |
| 57 | AWriteThatALateReplicaHasOnlyInMemoryIsNotSetAside | Plain limits: epochs and exports |
| 58 | AnExportThatStopsAtAHolePassesForCompleteWithoutTheMark | **ended** by rule 5 |
| 59 | AHistoryThatIsSetAsideAgainKeepsItsHole | **ended** by rule 5 |
| 60 | DamageToAConfigurationCanPassForAnEdit | **ended** by rule 5 |
| 61 | AnEditOfOneBitPassesForDamage | Plain limits: waits that need an operator |
| 62 | AHungWorkerThatIsKilledFromOutsideLeavesSilentSockets | Plain limits: waits that need an operator |
| 63 | WritesOfABareMajorityWaitForASaveThatFails | Open faults: recovery that is late |
| 64 | TheLogOfAReplicaThatSavesVerySlowlyPassesItsBound | Plain limits: hardware |
| 65 | ABootAndAWipedMinorityThatReturnsLateCostAnEpoch | Plain limits: epochs and exports |
| 66 | ABootBesideAFullDiskCostsAnEpoch | Plain limits: epochs and exports |
| 67 | ABootBesideAVerySlowDiskCostsAnEpoch | Plain limits: epochs and exports |
| 68 | AReplicaThatMissedALossyEpochCountsAsDamaged | Open faults: recovery that is late |
| 69 | limit-survey | Plain limits: epochs and exports |
| 70 | LargeResponsesOfManyClientsEvictEachOther | Plain limits: clients |
| 71 | ABatchThatWasGivenUpFailsAWriteAfterAnOutage | Plain limits: clients |
| 72 | ALargeDeletionHoldsUpOtherRequests | Plain limits: clients |
| 73 | ARequestWaitsInTheQueueAndThenForItsReply | Plain limits: clients |
| 74 | AWatchThatIsOwedHistoryIsSilentDuringARestore | Plain limits: clients |
| 75 | WatchesThatResumeInTurnEachWaitForTheGroup | Open faults: watches and calls that go silent or fail |
| 76 | ManyStreamsThatAreOwedHistoryWaitForTheMutex | Open faults: watches and calls that go silent or fail |
| 77 | AfterALongOutageAWatchSeldomWaitsForItsOneSlowEndpoint | Plain limits: clients |
| 78 | LargeWritesThatAThinUplinkCannotCarryCostALease | Plain limits: clients |
| 79 | ASlowReplyCostsALeaseToAClientWithOneEndpoint | Plain limits: clients |
| 80 | AGRPCClientThatAlsoOffersHTTP1IsNotServed | Open faults: watches and calls that go silent or fail |
| 81 | ACompactionEndsAnObserverThatIsBehindTheLeader | Plain limits: clients |
| 82 | PastRangeIsRefusedIfManyOfItsKeysWereCreatedOrDeletedSince | Plain limits: clients |
| 83 | AStepInAnotherGroupOutlivesALockAndItsGuard | Outside the fault model |
| 84 | AStepThatIsNotListedOutlivesALock | Outside the fault model |
| 85 | AGuardKillsLate | Outside the fault model |
| 86 | ALockWhoseGuardDiesStopsAnOrphanOfAnInheritedChild | Plain limits: clients |
| 87 | AStepOfAnotherUserOutlivesALock | Outside the fault model |
| 88 | ALargeLeaseDoesNotEndInOneRevision | Plain limits: clients |
| 89 | RoundsOfRestartsMakeALeaseLate | Plain limits: clients |
