# What became of the defect scripts

`checks/defects` had 224 scripts, each of which showed one defect on real processes. A script took up to four minutes on four cores, and many needed a quiet machine.
So `./tenure test` ran only the eight that were expected to fail, which took two minutes, and no verdict could fail it. The other scripts guarded nothing unless somebody ran them.

## Options

| Option | Why or why not |
|---|---|
| Run them all in `./tenure test` | At a minute or two each and eight at a time, they would take about as long again as all other tests. Those that make cores scarce fail by chance |
| Keep them, to be run by hand | Nobody notices when such a script stops working, and it passes for cover |
| **Name the test that guards each defect, write one where there is none, and delete the script** | Chosen. The scripts of open issues stay |

The cost is that most of these tests hold one rule, where the script held the whole outcome. For example, `SocketMemoryTest` demands that bytes are counted, and its script demanded that a real edge survived a flood.
Torture, `SmallHeapTest` and the [check from outside](../checks/outside/README.md) still try such outcomes, but not every one. No passing check now puts real nodes behind a real packet filter, or suspends a real node's clock.

## The scripts came back

A review sampled 17 of the deleted scripts, and for 6 of them the tests covered only a part. So all are back from commit 6775bf8a, except the seven whose verdict below is "gone". The tests stay too.
Three things had to change. A restore now needs `--replace`. The peer in `lib/secured.js` must send a start time, or the node refuses its link and a script passes for the wrong reason. And the scripts were older than the lint check.

Fifty of the 208 have been run since, and passed. On two cores that were shared with a build, `two-retired-replicas-fork-a-shard` could not be set up, and `two-voters-ignore-a-third-that-has-every-write` [missed its time](admitted-strict.md) once.

## Method

For each script we read its opening lines, which say what happens and what should, and then the body of each test below. Apart from `SlowCheckTest`, we did not take the fixes out again to see the tests fail. Most files in [bugs](bugs) record that this was done at the time.
A second reader compared each script's description with the names of its tests, and checked that every method exists.

The names in those files were not enough. Several name tests that have since been renamed or replaced, such as `WriteBarrierTest` and `EarlyAnswerTest`. The reading also found these:

- **One fix had no test of its wiring.** A follower that checks a checkpoint tells its leader so, and the leader keeps its log meanwhile. Only the leader's arithmetic was tested. `SlowCheckTest` stalls a real check on a named pipe, and fails if that message is taken out.
- **Nothing but a script searched for a configured secret** in answers, logs and stored files. `ConfiguredSecretTest` now does.
- **One script of an open issue was not on the list of expected failures:** `writer-fills-a-host-round-the-limit-on-yjs-structs`.

## Verdicts

| Verdict | Scripts | Means |
|---|--:|---|
| open | 8 | It shows a [known issue](../docs/known-issues.md), and stays |
| kept | 1 | Tests hold its rules, but not its limit of 10 s on a starved host. It stays, to be run by hand, since it would fail by chance on a busy machine |
| ported | 6 | It guarded something that no test did. The first test in its row is new |
| gone | 7 | The mechanism that had the defect was removed: a stopping voter's farewell, the writing of call logs, and running beside nodes of d105f5d5. A test in its row holds what is done instead |
| probe | 14 | It searched a mix of features and faults, and has no defect of its own on record. The tests try its parts, but not that very mix |
| covered | 188 | The test asserts what the script's fix brought about |

| Script | Verdict | Tests |
|---|---|---|
| `cold-cluster-keeps-writes-waiting` | open |  |
| `every-route-loses-packets` | open |  |
| `full-heir-takes-every-object` | open |  |
| `moving-partition-stops-a-shard` | open |  |
| `turn-with-many-small-writes-ends-a-tenancy` | open |  |
| `unread-http2-costs-a-node-its-leases` | open |  |
| `writer-fills-a-host-round-the-limit-on-yjs-structs` | open |  |
| `writer-slows-a-host-with-dense-yjs-edits` | open |  |
| `busy-object-goes-to-a-cold-host` | kept | `RebalancerTest.whileItsNodeIsCold_aHostAsksToBeHandedNothing_butDeclinesNoCall`<br>`StarvationTest.onlyAHostThatOthersKeepFromItsWork_isStarved` |
| `draining-third-votes-again-after-other-faults` | ported | `TwoVotersTest.theThirdReturnsWithAnEmptyDisk_itVotesAgain_andTheGroupCanLoseASurvivor`<br>`ShrunkGroupsTest.theThirdDrains_andItsOnlySuccessorIsGone_itGetsItsSeatBack` |
| `ports-pages-callers-and-secrets` | ported | `ConfiguredSecretTest.anObjectUsesTheSecret_itIsInNoAnswerLogOrStoredFile`<br>`ConfiguredSecretTest.aClientNamesAnObjectInItsHeaders_itIsStillAClient`<br>`SecureLinksTest.aNodeWouldListenBeyondLoopbackUnprotected_refusesToStart`<br>`ForeignPageTest.aForeignNameIsReboundToLoopback_itsPagesCanNeitherWriteNorRead` |
| `random-steps-with-map-sizes` | ported | `StateTest.underRandomStepsAndDeletions_everySizeMatchesAModel_andCountingCreatesNoObject` |
| `refill-with-a-slow-disk` | ported | `SlowCheckTest.writesGoOnDuringTheCheck_theLeaderKeepsItsLog_soOneCheckpointIsEnough`<br>`LogRetentionTest.linkIsFasterThanTheWrites_theFollowerArrives_andTheLogStaysInProportionToTheShard` |
| `sizes-in-new-and-deleted-objects` | ported | `StateTest.underRandomStepsAndDeletions_everySizeMatchesAModel_andCountingCreatesNoObject`<br>`StateTest.mapIsCountedAndClearedInAnObjectThatDoesNotExist_storesNothing` |
| `two-empty-disks-after-a-farewell-lose-writes` | ported | `OrderlyStopTest.theOtherTwoGoOnAndThenStartEmpty_theGroupWaitsForOneOfTheirDisks` |
| `call-log-outlives-a-deletion` | gone | `RepeatedInputsTest.objectIsDeletedWhileItsAlarmKeepsThrowing_nothingOfTheAlarmIsLeft` |
| `last-vote-of-a-stopping-voter-strands-its-restart` | gone | `OrderlyStopTest.theThirdIsSilent_theGroupShrinksFirst_andTheReplicaComesBackAlone` |
| `old-newcomer-with-a-tail-stops-a-partition` | gone |  |
| `upgrade-doubles-an-operators-delete` | gone |  |
| `upgrade-loses-a-yjs-edit-from-the-handshake` | gone |  |
| `upgraded-store-creates-no-names` | gone |  |
| `yjs-upgrade-reports-an-old-deletion` | gone |  |
| `calls-under-erratic-wall-clocks` | probe | `SimulationTest.underAnyFaults_everyPromiseHolds`<br>`LateCallTest.theHostsClocksAreAlmostTenSecondsAhead_waitingCallsRunOnceAndInOrder` |
| `chores-take-effect-once` | probe | `TallyStormTest.everyTurnTakesEffectOnce_andNoAmountIsLostOrDoubled`<br>`BankStormTest.underAnyFaults_transfersAreAtomicAndStrictlySerializable` |
| `dead-letters-through-an-upgrade` | probe | `DeadLettersTest.messageFailsDuringAnUpgrade_itHoldsNothingUp_andIsADeadLetterAfterwards` |
| `honest-streams-arrive-whole` | probe | `DirectSocketTest.requestsAreWholeOrCutOrSentAhead_eachIsAppliedOnceInOrder`<br>`TlsHalfCloseTest.oneReadBringsThousandsOfTinyRecordsAndTheEnd_theyAreDecryptedInTurnsAndAllAnswered`<br>`CorpusTest.anyInputOfTheCorpus_keepsItsFuzzersProperties` |
| `many-senders-and-clears-through-faults` | probe | `ManySendersTest.theNewOwnersLoadsAreSlow_aClientsWriteDoesNotWaitForOneLoadAfterAnother`<br>`ClearingTest.clearsOverlapAndSomeTurnsAreRolledBack_exactlyTheCommittedKeysAreLeft`<br>`MessagesTest.underAnyFaultsAndWithObjectsMoving_messagesCallsEffectsAndAlarmsKeepTheirPromises` |
| `odd-keys-through-moves-and-deletions` | probe | `LifeCycleTest.underAnyFaults_changesAndTheirRetriesApplyOnceInOneOrder`<br>`HashedKeysTest.theObjectMovesThereAndBackAndIsRestored_keysOfBothFormatsKeepTheirOutcomes`<br>`SimulationTest.withObjectsMovingBetweenShards_everyPromiseHolds` |
| `quiet-rooms-through-faults` | probe | `PresenceTest.afterAnyFaults_viewersAndTheObjectKnowWhoIsHere`<br>`ClientsTest.edgesAndTheOwnerFail_theJavaClientAppliesEachPostOnceAndHearsAllInOrder`<br>`ClientsTest.edgesAndTheOwnerFail_theTypeScriptClientAppliesEachPostOnceAndHearsAllInOrder` |
| `slow-http2-readers-beside-a-stranger` | probe | `Http2ConnectionTest.unreadAnswersHaveFilledTheBudget_theirRoomGoesToAConnectionThatReads`<br>`Http2ConnectionTest.noAnswerCanLeave_eachStreamIsCountedAndThoseBeyondTheBudgetAreRefused` |
| `sockets-with-unknown-homes` | probe | `ReadersSocketTest.itWasLetInWithARegionThatDoesNotExistAndThenWrites_onlyThatCallIsRefused`<br>`ReadersSocketTest.itsRegionDoesNotExistButTheNameHasJustBeenUsed_itsWriteAppliesBeforeItsNextRead`<br>`HomeHeaderTest.anotherSocketJoinsTheNewObjectAtTheSameMoment_itIsNotRefusedToo` |
| `status-and-early-stops` | probe | `StatusTest.everyEdgeButOneIsDrained_itIsAFailureOnceThatOneIsSilent`<br>`RefusalsTest.nodeIsStoppedWhileItStarts_exitsWithZero`<br>`RefusalsTest.nodeFindsAPortInUse_saysSo` |
| `upgrade-keeps-keys-through-chained-restores` | probe | `HashedKeysTest.theObjectMovesThereAndBackAndIsRestored_keysOfBothFormatsKeepTheirOutcomes`<br>`KeyClockLagTest.keysOfEveryKind_keepTheirResultsForTheRestOfTheirWindow`<br>`ArrivalTest.sourceHasForgottenAKey_itIsRefusedAfterARestoreToo` |
| `upgrade-with-a-caught-rejection` | probe | `HalfDoneWorkTest.fallbackWasPaidAndTheFirstChoiceRecovers_thatIsNotPaidToo`<br>`SavedWorkTest.turnCaughtARejectionAndChargedAnotherInstead_aFurtherAttemptDoesNotChargeBoth`<br>`KeyClockLagTest.backupHasLainForAWeek_onlyTheCallsOfSavedWorkKeepTheirResults` |
| `writers-and-tokens-in-vacant-rooms` | probe | `ReadersSocketTest.aWriterJoinsAtTheSameMoment_theWriterChoosesTheRegion`<br>`WaitingCallsTokenTest.eachCallIsJudgedByTheTokenThatItWasSentUnder` |
| `yjs-rooms-through-an-upgrade-and-failovers` | probe | `YjsTest.ownerDiesAndLaterEveryNode_noEditIsLostAndANewClientGetsAllFromStorage`<br>`YjsTest.roomsAreDeletedAndANodeDies_noVersionOfTheClientBringsTheirContentBack` |
| `added-member-drops-messages` | covered | `ChangedJarMessagesTest.sendersJarLacksMembers_theyAreReadAsInAStoredValue`<br>`ChangedJarMessagesTest.receiversJarIsTooOld_theMessageWaitsAndIsThenAppliedOnceAndInOrder` |
| `alarm-counts-attempts-that-never-ran` | covered | `StuckAlarmTest.otherAlarmsAreDue_theyRingInOrderAsFirstAttempts` |
| `annotated-variant-arrives-as-another` | covered | `SentVariantsTest.message_isAppliedAsTheVariantThatWasSent`<br>`CallsTest.argumentHasJsonTypeInfo_itIsSentWithItsName` |
| `annotated-variant-loses-its-name` | covered | `SentVariantsTest.eventThatIsAMap_hasTheName`<br>`SentVariantsTest.resultOfAGenericClass_hasTheName` |
| `argument-arrives-changed` | covered | `ExactTextsTest.numberBeforeTheTypeMember_keepsItsDigits`<br>`ExactTextsTest.argumentThatWouldChange_isRefused` |
| `argument-of-another-variant-is-accepted` | covered | `UnconvertedArgumentsTest.jsonNamesAnotherVariant_noReaderTakesIt`<br>`UnconvertedArgumentsTest.argumentWouldBeConverted_itIsRefused` |
| `auth-frame-overtakes-waiting-calls` | covered | `WaitingCallsTokenTest.eachCallIsJudgedByTheTokenThatItWasSentUnder` |
| `backup-fails-with-one-replica-left` | covered | `BackupWriterTest.twoReplicasAreLostAsSoonAsTheSnapshotsAreReported_theThirdIsEnough`<br>`ExportImportTest.groupHasLostItsQuorum_aReplicaStillKeepsItsSnapshotWhileItIsAskedTo` |
| `backup-keeps-asking-one-replica` | covered | `StartingClusterTest.aReplicaDeclinesAndTheMapCannotBeFetched_theNextReplicaIsAsked` |
| `big-room-starves-its-edge` | covered | `BigRoomTest.aBurstTakesSecondsToHandOut_anotherObjectIsServedMeanwhile` |
| `busy-effects-stop-all-others` | covered | `EffectCarriersTest.moreEffectsComputeThanThereAreCarriers_allOfThemStart` |
| `busy-object-that-loads-ignores-a-cut-edge` | covered | `LaterLoadsTest.theLoadIsBrief_theObjectGoes` |
| `cancelled-drain-starts-again` | covered | `CoordinatorTest.leaderIsDeposedWithAWishInHand_itDoesNotCarryItOutWhenItNextLeads` |
| `checkpoint-misses-new-key-records` | covered | `StalledFlushTest.firstExpiringRowComesWhileTheFlushWaits_theCheckpointHasAllOfItsWriteOrNone` |
| `clearing-many-maps-stalls-a-host` | covered | `ClearingTest.aTurnClearsAsManyMapsAsItMay_theCacheIsNotCopiedForEach` |
| `client-misses-the-reset-after-a-restore` | covered | `SubscriptionsTest.roomIsQuiet_theSubscriptionStillNamesItsGenerationWhenItResumes`<br>`subscriptions.test.js`: "a quiet subscription learns the generation" |
| `client-reads-null-as-text` | covered | `CallsTest.readHasNullArguments_theyAreLeftOutAndTheTextNullIsNot`<br>`calls.test.js`: "a read leaves out what is null in JSON" |
| `comparison-of-a-sent-copy-errs` | covered | `ValuesWithCodeTest.valueWouldArriveChanged_itIsRefused`<br>`ValuesWithCodeTest.valueArrivesAsItIsMeantTo_itIsSent` |
| `crowd-of-reads-kills-an-edge` | covered | `SmallHeapTest.aCrowdOfSocketsAsksForOneLargeResultAndReadsNothing_othersAreStillServed` |
| `cut-off-leader-returns-slowly` | covered | `DivergentLogTest.oldLeaderReturnsWithALongUncommittedTail_itIsFoundInAFewRefusals` |
| `damaged-tables-discard-sound-logs` | covered | `DerivedDataTest.logsAreWhole_whateverElseIsDamagedIsRebuiltFromThem` |
| `deposed-leader-answers-an-operator` | covered | `OperatorQueriesTest.leaderCannotCommit_itGivesNoAnswerUntilItCan` |
| `draining-third-leaves-two-voters` | covered | `ShrunkGroupsTest.theDrainingThirdIsStuckForWantOfALeader_itGetsItsSeatBack_andKeepsIt` |
| `dropped-call-runs-later` | covered | `LateCallTest.anEdgesFirstCallWaitsForPausedHosts_itNeverRunsAndLaterCallsDo`<br>`DeadlineTest.aCallWaitedForAPausedHostBeyondItsDeadline_itNeverRunsThoughNoOtherFollows` |
| `early-answer-to-a-deferred-claim` | covered | `InheritanceTest.claimLosesAfterItsLook_itsCallIsNotServed`<br>`HeirsTest.inheritedClaimIsNotCertainToWin_itsBatchIsFenced` |
| `edge-key-ends-the-cluster-for-good` | covered | `ForgedMessagesTest.toCoordinatorsAndMembers_noNodeThrowsAndTheMapStaysSound`<br>`UnusableAddressTest.theSavedMapHasOne_theNodeStarts` |
| `effect-runs-with-other-input` | covered | `OutgoingValuesTest.effectThatJsonWouldChange_runsWithWhatItWasGiven`<br>`OutgoingValuesTest.pendingEffect_waitsIfAMemberIsGone_andRunsIfOneWasAdded` |
| `emptied-coordinators-found-a-second-cluster` | covered | `JoiningTest.storeOfTheirClusterCallsLate_noSecondOneIsFounded`<br>`JoiningTest.storeOfTheirClusterCallsOneSeed_allThreeTakeItsMap` |
| `expired-token-shuts-out-its-connection` | covered | `CryptoFloodTest.forgersFillTheirShareOfTheQueue_anotherAddressThatShowedABadTokenIsSoonServed` |
| `failover-closes-an-http2-connection` | covered | `Http2ConnectionTest.thousandsOfCallsAreCancelled_onlySoManyRunAndTheOtherCallsAreAnswered` |
| `failover-starves-untouched-objects` | covered | `HostAdmissionTest.recoveryFloodsTheLoop_itIsShed_andNewWorkIsNeitherRefusedNorLimited`<br>`HostAdmissionTest.lostObjectsCrowdTheLoop_aCallWithoutAHintToAnObjectThatIsHereDoesNotWaitBehindThem` |
| `flipped-bit-in-a-manifest-stops-a-shard` | covered | `DamagedManifestTest.recordHasAnyOtherType_theCheckEnds_andCallsItDamage` |
| `flood-of-new-names-starves-other-objects` | covered | `HostAdmissionTest.recoveryFloodsTheLoop_itIsShed_andNewWorkIsNeitherRefusedNorLimited`<br>`HostAdmissionTest.objectsAreNewOrBusyOrHaveRested_theirTurnsWaitInDifferentLines` |
| `flood-of-slow-calls-is-never-shed` | covered | `SideLanesTest.laneIsFlooded_objectWithOtherHabitsPassesTheFlood_andTheFloodIsShed` |
| `flood-starves-other-objects` | covered | `AdmissionControllerTest.placesBecomeFree_theyGoToLightClientsFirstAndOtherwiseInOrder`<br>`CostlyMethodsTest.aMethodIsFlooded_anObjectWithOtherHabitsPassesTheFlood_andTheFloodIsShed` |
| `foreign-page-can-write` | covered | `ForeignPageTest.aPageIsForeign_nothingThatItSendsHasAnEffect` |
| `forged-tokens-shut-out-large-calls` | covered | `CryptoFloodTest.aRequestWaitsForTheCheckOfItsToken_itIsNotSparedAsOneThatIsBeingServed`<br>`CryptoFloodTest.forgersFillTheirShareOfTheQueue_theirNextIsRefusedAndANewTokenIsServed` |
| `full-links-depose-leaders` | covered | `ElectionTest.queuesGrowLongerThanTheElectionTimeOut_butAnswersKeepComing_theLeaderStays`<br>`FullLinkTest.appendsAreQueuedForLongerThanTheirTimeout_theyAreNotSentAgain_andTheyCommit` |
| `full-outbox-stops-a-pipeline-for-good` | covered | `PipelineTest.firstStageFillsTheOutboxToItsCeiling_everyJobFinishes` |
| `future-key-never-expires` | covered | `KeyExpiryTest.aKeyIsDatedFarAhead_itsResultIsKeptForOneWindowAndThenDropped` |
| `grace-prolongs-a-long-tenancy` | covered | `ExpiryTest.leaderStallsLongAfterALengthenedTenancyFellSilent_itEndsOnTime` |
| `half-dead-link-gets-no-detour` | covered | `DetourTest.aLinkPassesOnlyHeartbeats_largeMessagesGoRound_andStayOnTheirDetour` |
| `host-key-ends-a-shard-for-good` | covered | `ForgedBatchTest.aBatchIsMalformed_itIsRefusedAndNotLogged`<br>`ForgedBatchTest.theLogHoldsAMalformedBatch_noneOfItIsTakenAndTheShardGoesOn` |
| `host-key-keeps-objects-from-an-edge` | covered | `WrongShardTest.inARedirect_aHolderThatIsNoNodeIsNotWaitedFor` |
| `host-key-writes-under-anothers-lease` | covered | `ForgedBatchTest.aBatchNamesATenancyThatIsOnItsWayToAnotherHost_itIsNotApplied` |
| `huge-two-dimensional-array-kills-a-host` | covered | `LargeAllocationTest.hugeSize_failsBeforeAnythingIsAllocated` |
| `insisting-edge-starves-a-slow-loader` | covered | `SlowLoadTest.anotherHostInsists_theObjectLoadsAndServesBeforeItGoes` |
| `java-client-ignores-an-interfaces-type-arguments` | covered | `CallsTest.methodsAreInheritedFromAGenericInterface_itsTypeArgumentsApply` |
| `java-client-mangles-half-an-emoji` | covered | `CallsTest.argumentsAndResultHaveHalfAnEmoji_bothArriveWhole` |
| `java-subscriber-that-reloads-goes-deaf` | covered | `SubscriptionsTest.subscriberClosesItsOwnSubscription_itIsNotInterruptedAndItsFailureIsReported` |
| `java-subscription-ends-when-a-token-expires-on-its-way` | covered | `SubscriptionsTest.tokenIsRefusedOnceAtATime_theSubscriptionGoesOn` |
| `jdk-socket-gets-a-wrong-event` | covered | `StartGateTest.aPlainJdkClient_getsOnlyPingsUntilItHasAnsweredOne` |
| `large-upload-starves-at-a-busy-edge` | covered | `TlsHalfCloseTest.oneReadBringsAnUploadInRecordsThatFitAPacket_noneWaitsToBeDecrypted` |
| `late-host-keeps-leases-it-cannot-use` | covered | `LateHostTest.ownerTurnsLate_everyWriteSucceedsWithinTenSeconds` |
| `leader-that-cannot-replicate-stays` | covered | `DetourTest.aLeadersEntriesDoNotPassAndThereIsNoDetour_itsHeartbeatsStopToo` |
| `long-tenancy-outlasts-a-stall` | covered | `SlowCommitsTest.homeIsLostJustAfterALongStall_aFailoverTakesLessThanTenSeconds` |
| `longer-commits-pass-for-overload` | covered | `HostAdmissionTest.commitsTakeALongerWay_thatIsNoOverload` |
| `lossy-region-keeps-its-objects` | covered | `DetourTest.aRouteLosesHalfItsPackets_messagesGoRound_untilTrialsLoseNone` |
| `lost-writes-after-a-move` | covered | `MembershipTest.nodeIsGivenTheGroupAgain_itDoesNotVouchForAnEmptiedPeer` |
| `merged-sorted-map-drops-a-key` | covered | `MergedMembersTest.aKeyWouldChangeOrBeLost_itIsRefused` |
| `message-arrives-changed-by-its-own-class` | covered | `ValuesWithCodeTest.valueWouldArriveChanged_itIsRefused` |
| `message-loses-a-member-named-like-a-getter` | covered | `WellTypedMessagesTest.anAliasHasTheNameOfAGetterWithAnotherValue_theMemberArrives`<br>`ValueShapesTest.anotherJarHasAMemberWhereThisHasAGetter_itIsRefusedUnlessTheyAgree`<br>`ValueShapesTest.suchAGetterSharesItsNameWithAMemberOrAKey_theValueStillArrives` |
| `move-over-a-slow-link-never-ends` | covered | `HardMovesTest.piecesTakeSecondsToCross_theObjectArrives` |
| `moved-object-needs-its-old-shard` | covered | `HardMovesTest.oldShardIsDown_anEdgeWithAnOldHintFindsTheObject`<br>`HardMovesTest.objectOnceHadAKeyFromTomorrow_onlyThatKeyNeedsTheOldShard`<br>`HardMovesTest.retryWaitsForTheOldShard_newCallsDoNotWaitLongBehindIt` |
| `moving-a-busy-object-stops-it` | covered | `HardMovesTest.smallObjectWritesFasterThanItIsCopied_itStopsOnlyBriefly` |
| `nested-variants-exhaust-the-heap` | covered | `NestedArgumentsTest.oneVariantIsDeclared`<br>`NestedArgumentsTest.theSealedTypeIsDeclared_andEachNameComesLast` |
| `no-leader-after-a-missed-move` | covered | `MembershipTest.replicaMissedAMove_andTheLeaderDies_itVotesForTheNewcomer` |
| `nodes-lose-their-own-maps` | covered | `ClusterMarkTest.oneFileIsLost_onlyTheOwnClusterGetsTheReplicas`<br>`InitTest.everyNodeLosesItsSavedMap_theClusterComesBackWithoutInit` |
| `object-of-a-dropped-type-cannot-be-deleted` | covered | `LifeCycleTest.jarHasDroppedTheType_anOperatorCanStillDeleteItsObjects` |
| `old-coordinators-forget-their-cluster` | covered | `ClusterMarkTest.coordinatorHasLostBothFiles_itsReplicaOfTheMapNamesTheCluster` |
| `old-disk-without-its-map-joins-a-restored-cluster` | covered | `ClusterFilterTest.nodeHasLostItsMapButNotItsReplicas_itHearsOnlyTheirCluster`<br>`ClusterMarkTest.oneFileIsLost_onlyTheOwnClusterGetsTheReplicas` |
| `old-node-takes-over-the-new-cluster` | covered | `JoiningTest.seedsAwaitARestore_theyIgnoreTheLostClustersCalls`<br>`ClusterFilterTest.oldNodeCallsFirst_itIsNotedButNotHeard_andItsNamesakeIs` |
| `older-backup-overwrites-a-newer` | covered | `OverlapTest.twoBackupsGoToOnePlace_theOneThatEndsLastIsRefusedAndLeavesNothing` |
| `older-jar-drops-messages` | covered | `ChangedJarMessagesTest.receiversJarIsTooOld_theMessageWaitsAndIsThenAppliedOnceAndInOrder` |
| `own-collection-loses-a-private-field` | covered | `ValueShapesTest.ownCollection_isWrittenOnlyIfAllItsFieldsGoIntoItsElements` |
| `peer-fills-a-node-through-its-links` | covered | `PeerQuotasTest.aPeerLeavesLargeFramesUnfinished_onlyItsOwnFurtherConnectionsAreClosed`<br>`PeerQuotasTest.aPeerAsksForSignsOfLifeAndReadsNone_itsConnectionIsClosed`<br>`ForgedCallTest.callsAreLargeOutsideTheirArguments_theHostHoldsOnlyItsBudgetOfThem` |
| `presence-over-the-rate-is-lost` | covered | `subscriptions.test.js`: "a presence that was over the rate is sent again" |
| `quarantine-ends-a-subscription` | covered | `FailedAdmissionTest.theObjectIsQuarantined_theClientIsToldToTryAgain` |
| `raised-key-window-stops-time` | covered | `KeyExpiryTest.theWindowOfAUsedShardChanges_newKeysAreKeptForTheNewWindow`<br>`KeyExpiryTest.theWindowIsRaisedToAWeek_theTimeThatEndsQuarantinesStillMovesEveryHalfMinute` |
| `read-of-a-new-name-runs-a-second-copy` | covered | `UnwrittenNameTest.aSlowReadRuns_theFirstWriteWaitsForIt` |
| `reader-fills-a-host-with-yjs-questions` | covered | `DenseUpdatesTest.roomLacksItsFirstStruct_theRestIsNotRead`<br>`DenseUpdatesTest.roomHasAllOfItsValues_noneIsParsed` |
| `reader-fills-the-heap-with-member-names` | covered | `MemberNamesTest.aNameIsReadTwice_theFirstCopyWasNotKept` |
| `reader-fills-the-stores-disks` | covered | `RetriedKeysTest.tokenMayOnlyRead_noCallWithAKeyStoresAnything` |
| `reader-freezes-an-edge-with-yjs-frames` | covered | `YjsSocketTest.followerInserts_itIsRefusedBeforeTheUpdateIsRead`<br>`YjsSocketTest.awarenessHasVeryManyEntries_onlyTheFirstAreRead` |
| `reader-kills-an-edge-with-empty-frames` | covered | `SocketMemoryTest.oneReadBringsThousandsOfEmptyFrames_fewErrorsAreMadeAtOnceAndThoseAreCounted` |
| `reader-kills-an-edge-with-large-auth-frames` | covered | `CryptoFloodTest.aLargeTokenWaitsForItsCheck_itIsCountedUntilItIsRefused` |
| `reader-kills-an-edge-with-long-urls` | covered | `SocketMemoryTest.aSocketHasALongUrl_itIsCountedUntilItIsAdmittedAndThenDropped` |
| `readers-calls-apply-out-of-order` | covered | `ReadersSocketTest.itsFirstReadIsTurnedBackUntilAWriterHasCome_theSecondSeesThatWriteToo` |
| `readers-socket-forgets-its-home` | covered | `ReadersSocketTest.itAskedForARegionAndIsGivenATokenThatMayWrite_theObjectLivesThere` |
| `readers-socket-is-admitted-twice` | covered | `ReadersAdmissionTest.hookHasOnlySentToASocket_itDoesNotRunAgain` |
| `refill-of-a-busy-shard` | covered | `RefillTest.manyIntervalsOfLogAreWrittenMeanwhile_theLeaderKeepsThem_soOneCheckpointIsEnough` |
| `refill-with-pauses` | covered | `RefillTest.replicaRestarts_itCarriesOnWhereItWas_andLeavesNoFilesBehind`<br>`LogRetentionTest.linkIsFasterThanTheWrites_theFollowerArrives_andTheLogStaysInProportionToTheShard` |
| `refused-argument-waits-for-another-jar` | covered | `ChangedJarMessagesTest.argumentsOwnConstructorRefusesItOnArrival_laterMessagesDoNotWait` |
| `refused-message-never-comes-back` | covered | `AwkwardReportsTest.messageIsRefused_itComesBackWithItsArgumentsAndTheData_andLaterOnesGoOn` |
| `refused-socket-creates-an-object` | covered | `ReadersSocketTest.aWriterIsRefusedForItsRegion_nothingIsStoredAndTheReaderIsStillServed` |
| `rejection-of-a-message-ends-every-host` | covered | `AwkwardReportsTest.messageIsRefused_itComesBackWithItsArgumentsAndTheData_andLaterOnesGoOn`<br>`AwkwardReportsTest.senderHasNoHookForADeepRejection_laterMessagesGoOn` |
| `renamed-variant-blocks-a-refund` | covered | `UnconvertedArgumentsTest.variantWasRenamedWhileAMessageWaited_theUndeliveredArgumentIsRead` |
| `repeat-is-denied-by-another-jar` | covered | `RetriedKeysTest.jarLacksTheMethodOrTheType_aRepeatGetsTheFirstResult` |
| `repeats-of-a-large-result-stall-a-shard` | covered | `SmallHeapTest.aKeyWithALargeResultIsRepeatedByACrowd_eachGetsTheResultOrIsRefused` |
| `replaced-store-wakes-and-forks-a-shard` | covered | `ReplacedProcessTest.itWakesBesideAPeerThatHasRestartedSince_theTwoElectNobody` |
| `replaying-replica-is-elected` | covered | `ReplayingLeaderTest.leaderIsLostWhileHomeAppliesItsLog_theThirdServes` |
| `restart-soon-after-a-loss-waits-for-good` | covered | `OrderlyStopTest.theThirdIsSilent_theGroupShrinksFirst_andTheReplicaComesBackAlone` |
| `restarted-host-is-chosen-too-early` | covered | `DecliningHostsTest.homeRestartsAndCatchesUp_theStandbyTakesOldAndNewNames`<br>`CatchUpWatchTest.afterAStart_itIsCatchingUpUntilEveryReplicaIsWell` |
| `restarted-leader-never-commits` | covered | `LongLogTest.restartedLeadersLogExceedsItsFollowersMemory_itCommitsAllOfIt` |
| `restore-doubles-an-alarms-call` | covered | `SavedWorkTest.callersShardHasTakenItsSnapshot_noCallLeavesUntilTheHoldEnds` |
| `restore-forgets-fresh-results` | covered | `KeyClockLagTest.keysOfEveryKind_keepTheirResultsForTheRestOfTheirWindow` |
| `restore-gives-up-after-one-reset` | covered | `StartingClusterTest.aQuestionFailsAfterAnUploadThatOutlastsThePatience_itIsAskedAgain` |
| `restore-of-large-results-drops-its-uploads` | covered | `LargeQuestionsTest.allAreOfTheLargestSize_theNodeNeverHasMoreOfThemThanItKeeps` |
| `restore-that-is-run-again-strands-an-alarm` | covered | `KeyClockLagTest.restoreTakesLongerThanTheWindow_theCallsOfSavedWorkKeepTheirResults` |
| `result-loses-a-member` | covered | `LostMembersTest.recordHasAGetterNamedAfterAComponent_theComponentIsShownUnlessTheGetterIsAnnotated`<br>`LostMembersTest.formOfTheJdkHasNoPlaceForAField_theValueIsRefused` |
| `result-takes-in-a-getters-value` | covered | `WellTypedMessagesTest.itsJsonIsNotWhatAClientMaySend_itArrives`<br>`ValueShapesTest.suchAGetterSharesItsNameWithAMemberOrAKey_theValueStillArrives` |
| `results-of-effects-fill-every-host` | covered | `EffectResultsTest.hookFailsForAWhile_fewEffectsRunAhead_andNoneRunsTwice`<br>`EffectResultsTest.failingHooksHaveMoreResultsThanTheirHostsHaveRoomFor_someAreDropped_andOthersGoOn` |
| `resuming-sockets-that-hang-up-kill-an-edge` | covered | `GroupClientTest.anAskerGivesUpAndAsksSomethingElse_onlyTheNewQuestionsStayOpen` |
| `retried-keys-stop-all-loads` | covered | `KeyLookupRoomTest.lookupsFindRecordsThatLeaveTheKeyFree_theTurnsHaveRoomForTheirLoads` |
| `seeds-that-greet-each-other-at-once` | covered | `MovedSeedsTest.theyDialEachOtherAtOnce_eachIsHeard` |
| `shape-change-erases-data` | covered | `ShapeChangeTest.changedShapeWithoutAMigration_failsTheTurnEvenIfItsCodeCarriesOn`<br>`GeneratedValuesTest.changedType_readsAllThatIsStoredOrRefuses` |
| `shape-older-jar-erases-data` | covered | `RollbackTest.addedMemberSaysSomething_theValueIsReadButNeitherReplacedNorPassedOn` |
| `shedding-slow-sockets-leaves-some-deaf` | covered | `SheddingTest.eachStalledConnectionAsksForRoomAsItCloses_theyAreShedOneAfterTheOther` |
| `shell-call-without-a-locale-reaches-another-object` | covered | `ClientsTest.localeIsAscii_aCommandsArgumentsArriveAsTypedOrAreRefused` |
| `size-of-a-map-forbids-calls` | covered | None any more, since a turn may now call after a write |
| `size-of-a-map-revives-an-object` | covered | `StateTest.sizeOfAMapInAnObjectThatDoesNotExist_storesNothing` |
| `slow-commits-outlast-every-tenancy` | covered | `SlowCommitsTest.homeIsLostWhileCommitsAreSlow_aStandbyGetsToServe` |
| `slow-disk-blocks-elections` | covered | `SlowVoteTest.everyVoteTakesLongerThanTheElectionTimeOut_aLeaderIsElected`<br>`SchedulesTest.aGroupWithASlowDiskServesWithinTenSecondsOfItsLeadersCrash` |
| `slow-large-results-end-a-host` | covered | `SideLanesTest.smallHeap_runsOnlyAsManyTurnsAsItHasRoomForTheResultsOf` |
| `slowest-replica-is-elected-after-a-power-loss` | covered | `ReplayingLeaderTest.allRestartAndHomeIsSlowestToApply_anotherServes_andHandsBackWhenHomeIsDone` |
| `socket-ahead-stays-deaf` | covered | `ResumeTest.aSocketIsAheadOfItsObject_itIsResetToTheLastEventAndHearsTheNext` |
| `sound-map-is-refused-now-and-then` | covered | `MemberNamesTest.aNameComesTwiceInOneText_noTableWasConsulted` |
| `stack-overflow-breaks-other-types-for-good` | covered | `AftermathTest.classThatAnOverflowBroke_isLoadedAfresh_andCallsMayBeRetriedMeanwhile` |
| `stale-read-after-cancelled-drains` | covered | `RestartGateTest.peersNodeHasBeenGivenANewReplica_thatOneIsNoWitnessForTheOld`<br>`MembershipTest.nodeIsGivenTheGroupAgain_itDoesNotVouchForAnEmptiedPeer`<br>`MembershipTest.twoRetiredReplicasComeBackFromBackups_aStaleThirdWithTheNewMapIgnoresThem` |
| `status-overlooks-a-cluster-without-hosts` | covered | `StatusTest.aShardsLastHostHasGivenUpThatRole_itIsOutOfService` |
| `stop-during-a-short-pause-stops-every-shard` | covered | `OrderlyStopTest.theThirdHasOnlyPaused_itKeepsItsVote_andTheGroupGoesOn` |
| `stopped-turn-breaks-its-type-for-good` | covered | `AftermathTest.stoppedTurnIsTheFirstToUseAClass_othersCanUseIt` |
| `stopped-turn-gets-others-quarantined` | covered | `AftermathTest.stoppedTurn_givesBackWhatItBorrowed` |
| `stopping-edge-drops-http2-calls` | covered | `Http2ConnectionTest.theEdgeStopsWhileACallIsOut_thatIsAnsweredAndALateOneIsRefused` |
| `store-that-dies-as-it-joins-fails-every-edge` | covered | `ReadinessTest.fourthRegionsShardHasNoLeader_onlyThatRegionsEdgesWait`<br>`OperatorRequestsTest.shardNeverHadALeaderAndWaitsInVain_theDeadFounderIsRemoved` |
| `store-that-gives-up-its-role-keeps-its-seats` | covered | `ShrunkGroupsTest.theThirdRunsWithoutTheStoreRole_anotherStoreTakesItsSeat` |
| `store-with-a-failed-disk-is-never-replaced` | covered | `StuckStoreTest.oneReplicaIsStuck_aDrainMovesItAtOnce`<br>`DamageTest.replicaFailsAfterEveryStart_itDoesNotPassForSoundInBetween` |
| `stored-json-whose-names-come-last-is-refused` | covered | `NestedArgumentsTest.suchJsonWasSavedOrIsAResult_itIsStillRead` |
| `stranger-kills-a-node-by-sending-ahead` | covered | `RequestMemoryTest.moreIsSentAheadThanTheBudgetAllows_theConnectionIsClosed` |
| `stranger-kills-a-node-over-http2` | covered | `Http2ConnectionTest.noAnswerCanLeave_eachStreamIsCountedAndThoseBeyondTheBudgetAreRefused` |
| `stranger-kills-a-node-with-a-few-connections` | covered | `RequestMemoryTest.requestsAreSentAheadAndTheSendingSideIsClosed_theyAreCountedAndAllAnswered` |
| `stranger-stalls-an-edge-with-costly-requests` | covered | `CostlyRequestsTest.aHeaderOrATrailerIsFolded_theRequestIsRefused`<br>`CostlyRequestsTest.aFrameHasTooManySettings_theConnectionIsClosed`<br>`CostlyRequestsTest.aQueryHasManyParameters_beyondTheLimitItIsRefused` |
| `stranger-who-sends-ahead-stalls-http2` | covered | `Http2ConnectionTest.manyConnectionsPipelineRequests_oneOfHttp2DoesNotWaitForAllOfThem` |
| `stuck-reads-disable-a-method-for-all` | covered | `SideLanesTest.laneOfAbandonedTurns_goesOnRunningOthers` |
| `stuck-reads-end-node-after-node` | covered | `CodeRepairTest.tooManyStuckTurns_impairTheHostUntilTheyEnd`<br>`StandingAsideTest.hostsStandAsideAndComeBack_everyWriteSucceedsOnTheBestHosts` |
| `successor-at-a-dead-nodes-address` | covered | `ReusedAddressTest.theSuccessorIsOfTheCluster_neitherEndTakesTheConnectionForItsLinkWithTheOther` |
| `suspended-owner-answers-a-stale-read` | covered | `SuspendedHostTest.hostWakes_itAnswersNoReadFromItsOldLease` |
| `test-kit-answers-otherwise-than-a-cluster` | covered | `LikeAClusterTest.alarmFailsAfterItsCall_theCallAppliesOnceForEachTimeThatItWasSet`<br>`LikeAClusterTest.argumentIsHalfAnEmoji_itArrivesAsItIs` |
| `test-kit-applies-a-nested-call-again` | covered | `LikeAClusterTest.alarmsCalleeFailsAfterACallOfItsOwn_thatCallAppliesOnce` |
| `third-that-is-behind-opens-two-forgetful-voters` | covered | `RestartGateTest.theThirdKnowsOfCommitsThatNeitherOfTwoVotersHas_itsLogIsNoRemedy` |
| `turn-that-drops-its-call-succeeds` | covered | `TrueAnswersTest.turnLeavesOutItsCallWhenItRunsAgain_itFails` |
| `turning-tokens-on-doubles-a-retry` | covered | `RetriedKeysTest.tokensAreTurnedOnOrOff_aRetryIsRefusedWithoutTheResult` |
| `two-missing-volumes-roll-a-shard-back` | covered | `ForgetfulQuorumTest.twoStartWithoutTheirVolumes_nobodyLeadsUntilOneIsBack` |
| `two-old-disks-erase-the-third` | covered | `TwoVotersTest.bothDisksAreFromTheTimeOfTwoVoters_theyWaitForTheThird_whichSetsThemRight` |
| `two-retired-replicas-fork-a-shard` | covered | `ForgetfulQuorumTest.twoRetiredReplicasComeBackWithTheirOldMap_theyElectNobody` |
| `two-voters-ignore-a-third-that-has-every-write` | covered | `DerivedDataTest.sharedFilesOfOneOfTwoVotersAreDamaged_andTheOtherHasAnOldDisk_theThirdPassesTheLogBack` |
| `typescript-subscriber-never-gets-past-a-large-event` | covered | `subscriptions.test.js`: "an event that takes longer than a socket may be silent arrives in the end" |
| `typescript-subscription-hides-a-lasting-refusal` | covered | `FailedAdmissionTest.onConnectFails_theSocketIsToldInAFrame`<br>`subscriptions.test.js`: "a URL that is too long for an edge ends the subscription" |
| `upgrade-by-restore-strands-an-alarm` | covered | `KeyClockLagTest.backupHasLainForAWeek_onlyTheCallsOfSavedWorkKeepTheirResults` |
| `value-cannot-be-read-back` | covered | `ValueCodecTest.storableValue_comesBackAsWritten` |
| `value-changes-its-meaning` | covered | `WrappedValuesTest.pattern_hasTheFlagsThatItWasGiven`<br>`WrappedValuesTest.membersThatShareACollection_stillDo`<br>`WrappedValuesTest.jsonTree_keepsTheKindOfEachNumber` |
| `value-is-changed-by-its-own-put` | covered | `ValuesWithCodeTest.subclassChangesWhatItIsGiven_itComesBackAsItWasStored` |
| `value-loses-its-comparator` | covered | `WrappedValuesTest.wrappedSortedMap_keepsItsComparator`<br>`WrappedValuesTest.wrappedSortedSet_goesOnSorting` |
| `value-loses-its-digits` | covered | `ValueCodecTest.storableValue_comesBackAsWritten` |
| `value-loses-its-fields` | covered | `ValueCodecTest.storableValue_comesBackAsWritten` |
| `value-loses-its-subclass` | covered | `ValueCodecTest.storableValue_comesBackAsWritten` |
| `value-loses-its-time-zone` | covered | `GeneratedValuesTest.storedValue_comesBackAsWritten` |
| `vouch-beside-a-spare-store-empties-a-shard` | covered | `DerivedDataTest.sharedFilesOfOneOfTwoVotersAreDamaged_besideASpare_vouchingLosesNothing` |
| `vouch-gives-up-a-slowly-lent-log` | covered | `DerivedDataTest.sharedFilesAreDamaged_andTheLogIsLongOnItsWay_vouchingLosesNothing` |
| `vouch-passes-over-a-learner` | covered | `LearnersCopyTest.theLearnersFolderIsCopiedToAVoter_nothingIsLost` |
| `vouch-passes-over-a-newcomer` | covered | `NewcomersCopyTest.bothStartEmpty_vouchingLosesNothing` |
| `vouch-right-after-copying-a-learner` | covered | `LearnersCopyTest.theLearnersFolderIsCopiedToAVoter_nothingIsLost`<br>`RestartGateTest.theLearnerWithTheOnlyCopyRestarts_itIsWaitedForUnlessItsDiskIsEmpty` |
| `vouched-coordinators-are-ignored` | covered | `CoordinatorTest.groupIsEmptyButNodesHaveMaps_itGoesOnFromTheNewest_aboveItsVersion` |
| `waiting-messages-stop-a-host-for-good` | covered | `WaitingMessagesTest.receiverIsAwayAndTheSendersFailOver_othersAreServed_andEverythingArrivesAfterwards` |
| `watch-hides-a-full-disk` | covered | `ClientsTest.theDiskIsFull_theCommandsFail` |
| `well-typed-message-is-dropped` | covered | `WellTypedMessagesTest.itsJsonIsNotWhatAClientMaySend_itArrives` |
| `withdrawn-last-key-stays-valid` | covered | `WithdrawalTest.aProviderPublishesNoKeys_itsTokensAreRefused` |
| `wrong-clock-strands-an-outbox` | covered | `EffectsTest.clocksWereAheadWhenItStartedAndItsOwnerCrashes_theNextOwnerRunsIt` |
| `yjs-burst-during-the-handshake-is-saved-slowly` | covered | `YjsSocketTest.newAuthorMakesThousandsOfEditsDuringTheHandshake_mostAreLeftToItsAnswer` |
| `yjs-cache-is-stored-again-and-again` | covered | `YjsSocketTest.newAuthorLoadsACacheDuringTheHandshakeAndCloses_itIsToldThatNothingWasSaved`<br>`YjsSocketTest.newAuthorsAnswerRepeatsItsEdit_aWatcherGetsItOnce` |
| `yjs-edit-during-the-handshake-is-dropped` | covered | `YjsSocketTest.newAuthorEditsDuringTheHandshakeAndCloses_itsEditsAreSaved` |
| `yjs-edit-outlives-its-rooms-deletion` | covered | `YjsSocketTest.roomIsDeletedWhileAnEditIsOnItsWay_theEditIsNotSaved` |
| `yjs-follower-is-thrown-out-for-tidying` | covered | `YjsSocketTest.followerTidies_itGoesOnFollowingAndChangesNothing` |
| `yjs-follower-with-a-cache-is-thrown-out` | covered | `YjsSocketTest.followerLoadsItsCacheBeforeItAnswers_itIsRefusedOnlyForWhatTheRoomLacks` |
| `yjs-large-document-opens-nearly-empty` | covered | `YjsSocketTest.documentHasSeveralPages_itComesAsOneUpdateInTheOrderOfItsClocks`<br>`YjsTest.authorsWriteALargeDocumentAndItsOwnerDies_everyClientHasWhatTheyMeant` |
| `yjs-large-edit-loses-its-formatting` | covered | `YjsSocketTest.updateIsLarge_aWatcherGetsItWholeAndBeforeTheNext` |
| `yjs-opening-a-large-document-erases-formatting` | covered | `YjsSocketTest.documentHasSeveralPages_itComesAsOneUpdateInTheOrderOfItsClocks`<br>`YjsTest.authorsWriteALargeDocumentAndItsOwnerDies_everyClientHasWhatTheyMeant` |
| `yjs-socket-that-is-reset-stays-in-its-room` | covered | `YjsSocketTest.connectionIsResetBeforeItsCloseIsDecoded_theSocketStillLeavesItsRoom` |

## A baseline of 02eea3b8

So far about 210 of over 500 scripts have run once on 02eea3b8, in alphabetical order with their folders, from the first to `operator/`. They had the lowest priority on a machine that was overloaded, so a failure may be that load's doing. 190 passed. These did not:

| Result | Scripts |
|---|---|
| The defect showed | `clients/one-query-of-plain-text-quarantines-its-object`, `cold-cluster-keeps-writes-waiting`, `hosts/leaked-descriptors-are-never-freed`, `hosts/leaking-effect-ends-every-host`, `large-upload-starves-at-a-busy-edge`, `members/kotlin-constant-that-becomes-a-property-is-refused`, `members/typescript-added-member-is-taken-for-a-rename` |
| Not set up, for lack of a tool, a setting or cores | `clients/commented-certificate-still-signs-tokens`, `every-route-loses-packets`, `half-dead-link-gets-no-detour`, `honest-streams-arrive-whole`, `leader-that-cannot-replicate-stays`, `lossy-region-keeps-its-objects`, `late-host-keeps-leases-it-cannot-use`, `moving-partition-stops-a-shard`, `operator/backup-fails-at-its-end-on-a-cut-404`, `dead-letters-through-an-upgrade` |
