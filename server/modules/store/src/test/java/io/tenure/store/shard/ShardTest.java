package io.tenure.store.shard;

import static io.tenure.wire.BatchResult.Verdict.APPLIED;
import static io.tenure.wire.BatchResult.Verdict.FENCED;
import static io.tenure.wire.BatchResult.Verdict.GAP;
import static io.tenure.wire.BatchResult.Verdict.TENANCY_ENDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.group.Log;
import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.kv.MemoryTable;
import io.tenure.legacy.ProtoBatch;
import io.tenure.legacy.ProtoCommit;
import io.tenure.legacy.ProtoOperation;
import io.tenure.loop.ManualLoop;
import io.tenure.store.shard.rows.Rows;
import io.tenure.store.shard.state.Contents;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Batches;
import io.tenure.wire.Claim;
import io.tenure.wire.Command;
import io.tenure.wire.Entry;
import io.tenure.wire.FoundKey;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Leader;
import io.tenure.wire.Load;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.Question;
import io.tenure.wire.ReadEvents;
import io.tenure.wire.Roster;
import io.tenure.wire.ShardEntry;
import io.tenure.wire.StoredEvents;
import io.tenure.wire.WhoLeads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A shard's leader, spoken to directly: there is no host here to check its own lease. */
class ShardTest {
  private static final String OBJECT = "counter/x";
  private static final long WINDOW_MILLIS = 60_000;

  private final ManualLoop loop = new ManualLoop();
  private final MemoryTable table = new MemoryTable();
  private final ArrayDeque<ByteString> proposed = new ArrayDeque<>();
  private final List<Message> sent = new ArrayList<>();
  private long arrivedNanos;
  private final Shard shard =
      new Shard(
          new Machine.Parts(
              1, "store", table, new TestLog(), loop, (_, message) -> sent.add(message)),
          Duration.ofMillis(WINDOW_MILLIS),
          () -> 1 << 20);

  ShardTest() {
    shard.leaderChanged("store", 1);
    pass(1500);
  }

  @Test
  void aHostSaysThatItIsFull_forSomeSecondsItIsNotOfferedAsSteady() {
    long tenancy = open();
    assertThat(steadyHostsAfterRenewing(tenancy, 1, 7)).containsExactly("host");

    exchange(batch(tenancy, 8).toBuilder().setHostIsFull(true).build());

    assertThat(steadyHostsAfterRenewing(tenancy, 9, 12)).isEmpty();
    assertThat(steadyHostsAfterRenewing(tenancy, 13, 15)).containsExactly("host");
  }

  @Test
  void commitsOutlastATenancy_theWarningCannotPassForALostAnswerToItsClaims() {
    long tenancy = open();
    var committing = new ArrayDeque<List<ByteString>>(Collections.nCopies(6, List.of()));
    for (long number = 1; number <= 30; number++) {
      shard.receive(Address.host("host"), batch(tenancy, number, claim()));
      loop.runFor(500);
      committing.add(List.copyOf(proposed));
      proposed.clear();
      committing.remove().forEach(entry -> shard.apply(table.appliedIndex() + 1, entry));
    }
    loop.runFor(0);
    sent.clear();

    loop.runFor(500);

    assertThat(sent.stream().filter(BatchResult.class::isInstance).map(BatchResult.class::cast))
        .isNotEmpty()
        .allMatch(warning -> warning.getCommitMillis() > 2500)
        .allMatch(warning -> warning.getNumber() == 0);
  }

  @Test
  void aTenancyEnds_onlyWhoHasLatelyAskedForTheRosterIsTold() {
    Question.Builder roster = Question.newBuilder().setRoster(Question.Plain.getDefaultInstance());
    long tenancy = open();
    shard.receive(Address.edgeLane("early", 0), roster.build());
    pass(1500);
    assertThat(ask(roster).getRoster().getAliveList()).containsExactly(tenancy);
    sent.clear();

    pass(1500);

    assertThat(sent)
        .singleElement()
        .isInstanceOfSatisfying(Roster.class, told -> assertThat(told.getAliveList()).isEmpty());
  }

  @Test
  void theLeaderChanges_whoHasLatelyAskedWhoLeadsIsTold() {
    exchange(WhoLeads.getDefaultInstance());

    shard.leaderChanged("other", 2);

    assertThat(sent.getLast())
        .isEqualTo(Leader.newBuilder().setGroup(1).setNode("other").setTerm(2).build());
  }

  @Test
  void askedToConfirmThatANameIsUnused_itWaitsForItsLogAndSoSeesAClaimThatWasOnItsWay() {
    long tenancy = open();
    Question.Builder confirm =
        Question.newBuilder().setConfirmHome(Question.Plain.getDefaultInstance());
    assertThat(ask(confirm).getHome()).isZero();

    shard.receive(Address.host("host"), batch(tenancy, 1, claim()));
    sent.clear();
    shard.receive(Address.edgeLane("edge", 0), confirm.build());
    loop.runFor(100);
    assertThat(sent).noneMatch(Answer.class::isInstance);
    pass(10);

    assertThat(sent).contains(Answer.newBuilder().setHome(1).build());
  }

  @Test
  void anotherHostUsesATenancy_canNeitherCommitUnderItNorEndIt() {
    long tenancy = open();
    send(tenancy, 1, claim());

    shard.receive(Address.host("impostor"), batch(tenancy, 2, commit(write(1, 1, "forged"))));
    pass(10);
    shard.receive(Address.host("impostor"), Question.newBuilder().setEndTenancy(tenancy).build());
    pass(10);

    send(tenancy, 2, commit(write(1, 1, "genuine")));
    assertThat(stored()).containsExactly("genuine");
  }

  @Test
  void afterATakeover_theOldOwnersCommitIsRefused() {
    long old = open();
    send(old, 1, claim());
    pass(3000);
    long next = open();
    assertThat(send(next, 1, claim()).getClaims(0).getLease().getEpoch()).isEqualTo(2);
    send(next, 2, commit(write(2, 1, "new")));

    assertThat(send(old, 2, commit(write(1, 1, "stale"))).getVerdict()).isEqualTo(TENANCY_ENDED);
    assertThat(send(old, 2, commit(write(2, 2, "stale"))).getVerdict()).isEqualTo(TENANCY_ENDED);
    assertThat(stored()).containsExactly("new");
  }

  @Test
  void withTheWrongEpochSequenceOrTenancy_nothingOfTheBatchIsTaken() {
    long owner = open();
    long other = open();
    send(owner, 1, claim());
    send(owner, 2, claim());

    assertThat(send(owner, 3, commit(write(1, 1, "old epoch"))).getVerdict()).isEqualTo(FENCED);
    assertThat(send(other, 1, commit(write(2, 1, "not mine"))).getVerdict()).isEqualTo(FENCED);
    assertThat(
            send(owner, 3, commit(write(2, 1, "fine")), commit(write(2, 3, "skips"))).getVerdict())
        .isEqualTo(FENCED);
    assertThat(stored()).isEmpty();
  }

  @Test
  void whileATenancyLives_anotherClaimIsToldTheHolder() {
    long owner = open();
    send(owner, 1, claim());
    pass(2000);
    send(owner, 2);
    pass(2000);

    assertThat(send(open(), 1, claim()).getClaims(0).getLease().getTenancy()).isEqualTo(owner);
  }

  @Test
  void whenARenewalIsLoggedFirst_theEndIsVoid() {
    long owner = open();
    send(owner, 1, claim());
    shard.receive(Address.host("host"), batch(owner, 2));
    loop.runFor(3000);
    assertThat(proposed).hasSizeGreaterThan(1);
    pass(10);

    assertThat(send(owner, 3).getVerdict()).isEqualTo(APPLIED);
  }

  @Test
  void whenALastRenewalIsAppliedOnlyAfterAnElection_theTenancyStillRunsFromItsArrival() {
    long dead = open();
    shard.receive(Address.host("host"), batch(dead, 1, claim()));
    loop.runFor(10);
    shard.leaderChanged("", 2);
    loop.runFor(1700);
    pass(1);
    shard.leaderChanged("store", 2);

    pass(750);
    assertThat(send(open(), 1, claim()).getClaims(0).getLease().getTenancy()).isEqualTo(dead);
    pass(200);
    assertThat(send(open(), 1, claim()).getClaims(0).getLease().getEpoch()).isEqualTo(2);
  }

  @Test
  void afterALongElection_aHostThatKeptAskingGetsGrace_andASilentOneNone() {
    long asking = open();
    var terms = OpenTenancy.newBuilder().setLengthMillis(2500);
    shard.receive(Address.host("silent"), Question.newBuilder().setOpenTenancy(terms).build());
    pass(10);
    shard.leaderChanged("", 2);
    pass(3000);
    shard.receive(Address.host("host"), WhoLeads.getDefaultInstance());
    shard.leaderChanged("store", 2);

    pass(200);

    Answer answer = ask(Question.newBuilder().setRoster(Question.Plain.getDefaultInstance()));
    assertThat(answer.getRoster().getAliveList()).containsExactly(asking);
  }

  @Test
  void aLastRenewalIsAppliedOnlyAfterALongElection_aHostThatKeptAskingStillGetsGrace_butNoMore() {
    long busy = open();
    shard.receive(Address.host("host"), batch(busy, 1, claim()));
    loop.runFor(10);
    shard.leaderChanged("", 2);
    loop.runFor(3000);
    shard.receive(Address.host("host"), WhoLeads.getDefaultInstance());
    pass(1);
    shard.leaderChanged("store", 2);
    Question.Builder roster = Question.newBuilder().setRoster(Question.Plain.getDefaultInstance());

    pass(1500);
    assertThat(ask(roster).getRoster().getAliveList()).containsExactly(busy);
    pass(300);
    assertThat(ask(roster).getRoster().getAliveList()).isEmpty();
  }

  @Test
  void aTenancyRanOutDuringAnElection_theNewLeaderProposesItsEndAtOnce() {
    open();
    shard.leaderChanged("", 2);
    loop.runFor(3020);

    shard.leaderChanged("store", 2);
    loop.runFor(5);

    assertThat(hasProposedAnEnd()).isTrue();
  }

  @Test
  void whenATenancyRunsOutBetweenTwoTicks_itsEndIsProposedAtOnce() {
    send(open(), 1, claim());
    long renewedNanos = arrivedNanos;

    for (int millis = 0; millis < 3000 && !hasProposedAnEnd(); millis++) {
      loop.runFor(1);
    }

    assertThat(Duration.ofNanos(arrivedNanos - renewedNanos).toMillis()).isBetween(2500L, 2510L);
  }

  private boolean hasProposedAnEnd() {
    return proposed.stream()
        .flatMap(entry -> Records.parse(ShardEntry.parser(), entry).getCommandsList().stream())
        .anyMatch(Command::hasEnd);
  }

  @Test
  void aResend_isAnsweredAgainButRenewsNothing() {
    long owner = open();
    send(owner, 1, claim());
    pass(2000);

    assertThat(send(owner, 1, claim()).getClaims(0).getLease().getEpoch()).isEqualTo(1);
    pass(1000);
    assertThat(send(owner, 2).getVerdict()).isEqualTo(TENANCY_ENDED);
  }

  @Test
  void afterADroppedEntry_laterBatchesAreRefusedUntilItIsSentAgain() {
    long owner = open();
    send(owner, 1, claim());
    shard.receive(Address.host("host"), batch(owner, 2, commit(write(1, 1, "first"))));
    loop.runFor(10);
    proposed.clear();

    assertThat(send(owner, 3, commit(write(1, 2, "second"))).getVerdict()).isEqualTo(GAP);
    assertThat(send(owner, 2, commit(write(1, 1, "first"))).getVerdict()).isEqualTo(APPLIED);
    assertThat(stored()).containsExactly("first");
  }

  @Test
  void aLoadThatNamesALaterIndex_isDeclined() {
    Question.Builder load = load().setMinIndex(table.appliedIndex() + 1);

    assertThat(ask(load).hasDeclined()).isTrue();
  }

  @Test
  void afterTheWindow_keysOfBothKindsAreExpiredAndOnlyTheOpaqueOneLeavesAMark() {
    String timed = new UUID(loop.wallMillis() << 16 | 0x7000, Long.MIN_VALUE).toString();
    record(timed, "opaque");
    pass(WINDOW_MILLIS - 2000);
    int rowsWithResults = table.size();
    assertThat(List.of(find(timed), find("opaque"))).allMatch(FoundKey::hasRecord);

    pass(5000);

    assertThat(List.of(find(timed), find("opaque"))).allMatch(FoundKey::getExpired);
    assertThat(table.size()).isEqualTo(rowsWithResults - 2);
    assertThat(find("never used")).isEqualTo(FoundKey.getDefaultInstance());
  }

  @Test
  void whenTheWallClockJumpsEitherWay_noKeyExpiresEarly() {
    record("before");
    loop.jumpWallClock(-100 * WINDOW_MILLIS);
    pass(3000);
    record("during");
    loop.jumpWallClock(200 * WINDOW_MILLIS);
    pass(3000);

    assertThat(List.of(find("before"), find("during"))).allMatch(FoundKey::hasRecord);
  }

  @Test
  void whenTheWallClockWasBehindAndIsCorrected_aKeyFromThatTimeStillGetsItsWholeWindow() {
    record("long ago");
    pass(2 * WINDOW_MILLIS);
    loop.jumpWallClock(-WINDOW_MILLIS);
    pass(WINDOW_MILLIS / 2);
    record("meanwhile");
    loop.jumpWallClock(WINDOW_MILLIS);

    pass(WINDOW_MILLIS - 100);

    assertThat(find("meanwhile").hasRecord()).isTrue();
  }

  @Test
  void whenOldEventsAreGone_thePageStartsAtTheOldestKept() {
    long owner = open();
    send(owner, 1, claim());
    List<ByteString> events = Collections.nCopies(Contents.EVENTS_KEPT + 10, ByteString.EMPTY);
    send(owner, 2, commit(write(1, 1, "").addAllEvents(events)));

    var read = ReadEvents.newBuilder().setAfter(3).setUpTo(12);
    StoredEvents page = ask(Question.newBuilder().setReadEvents(read)).getEvents();

    assertThat(page.getFirst()).isEqualTo(11);
    assertThat(page.getDataCount()).isEqualTo(2);
  }

  @Test
  void whenAnEventsRowIsMissing_thePageEndsThere_andNoEventGetsAnothersNumber() {
    long owner = open();
    send(owner, 1, claim());
    ProtoCommit.Builder commit =
        write(1, 1, "").addAllEvents(Collections.nCopies(5, ByteString.EMPTY));
    send(owner, 2, commit(commit));
    table.putIn(Rows.events(OBJECT), Rows.event(3), null);
    send(owner, 3, commit(write(1, 2, "")));

    var read = ReadEvents.newBuilder().setUpTo(5);
    StoredEvents page = ask(Question.newBuilder().setReadEvents(read)).getEvents();

    assertThat(page.getFirst()).isOne();
    assertThat(page.getDataCount()).isEqualTo(2);
  }

  private void record(String... keys) {
    long owner = open();
    var lease = send(owner, 1, claim()).getClaims(0).getLease();
    for (int i = 0; i < keys.length; i++) {
      var key =
          KeyRecord.newBuilder()
              .setKey(keys[i])
              .setFingerprint(1)
              .setRecordedMillis(loop.wallMillis());
      ProtoCommit.Builder commit =
          write(lease.getEpoch(), lease.getSequence() + i + 1, "").setKey(key);
      assertThat(send(owner, i + 2, commit(commit)).getVerdict()).isEqualTo(APPLIED);
    }
  }

  private FoundKey find(String key) {
    return ask(Question.newBuilder().setFindKey(key)).getKey();
  }

  private List<String> stored() {
    return ask(load()).getPage().getEntriesList().stream()
        .map(entry -> entry.getValue().toStringUtf8())
        .toList();
  }

  private static Question.Builder load() {
    return Question.newBuilder()
        .setLoad(Load.newBuilder().setTo(ByteString.copyFromUtf8("z")).setLimit(9));
  }

  private List<String> steadyHostsAfterRenewing(long tenancy, long fromBatch, long toBatch) {
    for (long number = fromBatch; number <= toBatch; number++) {
      pass(500);
      send(tenancy, number);
    }
    return ask(Question.newBuilder().setRoster(Question.Plain.getDefaultInstance()))
        .getRoster()
        .getSteadyHostsList();
  }

  private long open() {
    var terms = OpenTenancy.newBuilder().setLengthMillis(2500);
    return ask(Question.newBuilder().setOpenTenancy(terms)).getTenancy();
  }

  private Answer ask(Question.Builder question) {
    return (Answer) exchange(question.setObject(OBJECT).build());
  }

  private BatchResult send(long tenancy, long number, ProtoOperation... operations) {
    return (BatchResult) exchange(batch(tenancy, number, operations));
  }

  private Message exchange(Message message) {
    sent.clear();
    shard.receive(Address.host("host"), message);
    pass(10);
    loop.runFor(0);
    return sent.getLast();
  }

  /** Lets time pass, committing whatever is proposed. */
  private void pass(long millis) {
    for (long passed = 0; passed < millis; passed += 10) {
      loop.runFor(10);
      while (!proposed.isEmpty()) {
        shard.apply(table.appliedIndex() + 1, proposed.remove());
      }
    }
  }

  private static Batch batch(long tenancy, long number, ProtoOperation... operations) {
    return Batches.flat(
        ProtoBatch.newBuilder()
            .setTenancy(tenancy)
            .setNumber(number)
            .addAllOperations(List.of(operations))
            .build());
  }

  private static ProtoOperation claim() {
    return ProtoOperation.newBuilder()
        .setObject(OBJECT)
        .setClaim(Claim.getDefaultInstance())
        .build();
  }

  private static ProtoOperation commit(ProtoCommit.Builder commit) {
    return ProtoOperation.newBuilder().setObject(OBJECT).setCommit(commit).build();
  }

  private static ProtoCommit.Builder write(long epoch, long sequence, String value) {
    var entry =
        Entry.newBuilder()
            .setKey(ByteString.copyFromUtf8("\1cell"))
            .setValue(ByteString.copyFromUtf8(value));
    return ProtoCommit.newBuilder().setEpoch(epoch).setSequence(sequence).addWrites(entry);
  }

  private final class TestLog implements Log {
    @Override
    public void propose(ByteString entry) {
      arrivedNanos = loop.nanoTime();
      proposed.add(entry);
    }

    @Override
    public long lastArrivalNanos(long nowNanos) {
      return arrivedNanos;
    }
  }
}
