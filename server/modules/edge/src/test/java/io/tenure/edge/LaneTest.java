package io.tenure.edge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Crew;
import io.tenure.cluster.Layout;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.rooms.RoomMember;
import io.tenure.edge.routing.ClientCall;
import io.tenure.edge.routing.Hint;
import io.tenure.edge.routing.Hints;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Leader;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Ping;
import io.tenure.wire.Question;
import io.tenure.wire.Reply;
import io.tenure.wire.Roster;
import io.tenure.wire.Status;
import io.tenure.wire.Unsubscribe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Orders of messages that are too rare to leave to the simulation. The test plays the hosts. */
class LaneTest {
  private static final String OBJECT = "chat/x";
  private static final int SHARD = 2;
  private static final int TAKEOVERS = 4096;
  private static final Hint HOME_ONLY = new Hint(SHARD, "", 0, 0);

  private final ManualLoop loop = new ManualLoop();
  private final List<Map.Entry<String, Message>> sent = new ArrayList<>();
  private final Hints hints = new Hints(10_000);
  private final Lane lane = new Lane(context(), hints, Budgets.ofHeap());
  private final List<Result> results = new ArrayList<>();

  @Test
  void whenASubscriptionsEndOvertakesItsStart_theRoomSubscribesAgain() {
    hints.learn(hints.keyOf(OBJECT), new Hint(SHARD, "one", 1, 1));
    lane.join(OBJECT, "", OptionalLong.empty(), new Silent());
    loop.runFor(1);
    long first = calls().getFirst().getId();

    lane.receive(Address.host("one"), Unsubscribe.newBuilder().setSubscription(first).build());
    reply(
        first,
        Reply.newBuilder().setStatus(Status.OK).setSubscribed(true).setTenancy(1).setEpoch(1));

    assertThat(calls()).hasSize(2).allMatch(Call::hasSubscribe);
  }

  @Test
  void afterALongIdleSpell_aSilentHostIsPingedAsSoonAsEver() {
    loop.runFor(60_100);

    write();
    loop.runFor(600);

    assertThat(sent).anyMatch(it -> it.getValue() instanceof Ping);
  }

  @Test
  void afterALongIdleSpell_aCallThatAHostMakesIsWatchedAsCloselyAsAClients() {
    loop.runFor(60_100);
    hints.learn(hints.keyOf(OBJECT), new Hint(SHARD, "one", 1, 1));
    var add = new Invocation(OBJECT, "add", ByteString.EMPTY, false, "", "", false);

    new ClientCall(lane.router(), add, (_, _) -> {}, 0).start();
    loop.runFor(600);

    assertThat(sent).anyMatch(it -> it.getValue() instanceof Ping);
  }

  @Test
  void whenOneHostOfAShardIsDown_theOthersAreAllPingedAtOnce() {
    write();

    loop.runFor(1800);

    assertThat(sent)
        .filteredOn(each -> each.getValue() instanceof Ping)
        .map(Map.Entry::getKey)
        .contains("two", "three");
  }

  @Test
  void afterAnAttemptWasLost_aRefusalNoLongerPromisesThatNothingWasApplied() {
    write();
    lane.linkLost("one");
    lane.receive(Address.host("one"), Ping.getDefaultInstance());
    loop.runFor(100);

    reply(calls().getLast().getId(), Reply.newBuilder().setStatus(Status.OVERLOADED));

    assertThat(calls())
        .hasSize(2)
        .map(Call::getKey)
        .containsOnly(calls().getFirst().getKey())
        .doesNotContain("");
    assertThat(results).singleElement().matches(Result::mayHaveApplied);
  }

  /** It may only have closed its half of the connection. */
  @Test
  void withoutOverload_aClientThatSeemsGoneIsServedThroughAFailover() {
    hints.learn(hints.keyOf(OBJECT), new Hint(SHARD, "one", 1, 1));
    postFor(/* isGone= */ true);
    lane.linkLost("one");
    loop.runFor(1500);
    List.of("two", "three")
        .forEach(it -> lane.receive(Address.host(it), Ping.getDefaultInstance()));
    hearRoster(Roster.newBuilder().setLastTenancy(1));

    Reply served = Reply.newBuilder().setId(calls().getLast().getId()).setStatus(Status.OK).build();
    List.of("two", "three").forEach(heir -> lane.receive(Address.host(heir), served));

    assertThat(results).map(Result::code).containsExactly(Code.OK);
  }

  @ParameterizedTest
  @CsvSource({"false, 3", "true, 2"})
  void aPlaceBecomesFree_aWaitingCallTakesItUnlessItsClientHasGone(boolean isGone, int attempts) {
    overloadTheObjectAndFillItsLimit();
    postFor(isGone);

    reply(
        calls().getLast().getId(), Reply.newBuilder().setStatus(Status.OK).setObjectPressure(100));

    assertThat(calls()).hasSize(attempts);
    assertThat(results.contains(Result.SHED)).isEqualTo(isGone);
  }

  @Test
  void anotherHostAnswersAnAttempt_theCallGoesOnWaiting() {
    write();
    Reply forged = Reply.newBuilder().setId(calls().getLast().getId()).setStatus(Status.OK).build();

    lane.receive(Address.host("two"), forged);

    assertThat(results).isEmpty();
  }

  @Test
  void moreKindsOfReadAreOutThanTheLaneRemembers_eachReaderGetsItsOwnObjectsAnswer() {
    Map<String, String> wrong = new HashMap<>();
    for (int i = 0; i < 9000; i++) {
      String object = "chat/" + i / 3;
      hints.learn(hints.keyOf(object), new Hint(SHARD, "one", 1, 1));
      var read = new Invocation(object, "read", ByteString.EMPTY, true, "", "", false);
      wrong.put("reader " + i, "no answer");
      String reader = "reader " + i;
      lane.call(
          new Client(),
          read,
          result ->
              wrong.compute(
                  reader,
                  (_, _) -> result.value().toStringUtf8().equals(object) ? null : "another's"));
    }
    loop.runFor(10);

    assertThat(calls()).hasSize(6000);
    for (Call call : calls()) {
      Reply.Builder reply = Reply.newBuilder().setId(call.getId()).setStatus(Status.OK);
      lane.receive(
          Address.host("one"), reply.setValue(ByteString.copyFromUtf8(call.getObject())).build());
    }
    assertThat(wrong).isEmpty();
  }

  @Test
  void aStoreSaysThatItsDiskTakesNoWrites_callsThatTimeOutMeanwhileAreTold() {
    write();
    loop.runFor(5000);
    lane.receive(
        Address.replica("store", SHARD),
        Leader.newBuilder().setGroup(SHARD).setCannotSave(true).build());
    loop.runFor(6000);
    write();
    loop.runFor(11_000);

    assertThat(results)
        .map(result -> result.value().toStringUtf8().contains("disk of its shard is full"))
        .containsExactly(true, false);
  }

  @Test
  void whenACrowdReads_theFirstGoesAtOnceAndTheRestShareTheNextCall() {
    hints.learn(hints.keyOf(OBJECT), new Hint(SHARD, "one", 1, 1));
    var read = new Invocation(OBJECT, "history", ByteString.EMPTY, true, "", "", false);
    for (int i = 0; i < 10; i++) {
      lane.call(new Client(), read, results::add);
    }
    assertThat(calls()).hasSize(1);

    reply(calls().getLast().getId(), Reply.newBuilder().setStatus(Status.OK));
    assertThat(results).hasSize(1);
    reply(calls().getLast().getId(), Reply.newBuilder().setStatus(Status.OK));

    assertThat(results).hasSize(10);
    assertThat(calls()).hasSize(2);
  }

  @Test
  void anObjectIsOverloaded_aCallWaitsAtTheEdgeUntilAnotherIsAnswered() {
    overloadTheObjectAndFillItsLimit();
    int sentBefore = calls().size();

    write();
    loop.runFor(100);
    assertThat(calls()).hasSize(sentBefore);

    reply(calls().getLast().getId(), Reply.newBuilder().setStatus(Status.OK));
    assertThat(calls()).hasSize(sentBefore + 1);
    assertThat(results).map(Result::code).containsOnly(Code.OK);
  }

  @Test
  void aSocketLeavesWhileItsCallWaits_theCallIsStillMade() {
    overloadTheObjectAndFillItsLimit();
    long open = calls().getLast().getId();
    RoomMember member = lane.join(OBJECT, "", OptionalLong.empty(), new Silent());
    loop.runFor(1);
    reply(
        calls().getLast().getId(),
        Reply.newBuilder()
            .setStatus(Status.OK)
            .setSubscribed(true)
            .setTenancy(1)
            .setEpoch(1)
            .setObjectPressure(900));

    member.call("farewell", ByteString.EMPTY, "", results::add);
    assertThat(member.isWaiting()).isTrue();
    member.leave();
    reply(open, Reply.newBuilder().setStatus(Status.OK));

    assertThat(calls().getLast().getMethod()).isEqualTo("farewell");
  }

  @Test
  void aCallIsLongUnanswered_itIsSentAgainOnlyOnceItsHostHasStoppedAnsweringOlderOnes() {
    for (int i = 0; i <= 80; i++) {
      write();
    }

    for (Call older : calls().subList(0, 80)) {
      reply(older.getId(), Reply.newBuilder().setStatus(Status.OK));
      loop.runFor(99);
    }
    assertThat(calls()).hasSize(81);

    hearOtherRepliesFor(1000, Reply.newBuilder());
    assertThat(calls()).hasSize(82);
  }

  @Test
  void thousandsOfRoomsResumeAtOnce_onlySoManyFetchesAreOut() {
    for (int room = 0; room < 3000; room++) {
      hints.learn(hints.keyOf("chat/" + room), new Hint(SHARD, "one", 1, 1));
      lane.join("chat/" + room, "", OptionalLong.of(0), new Silent());
      loop.runFor(0);
      Reply.Builder joined =
          Reply.newBuilder().setStatus(Status.OK).setLastEvent(1000).setSubscribed(true);
      lane.receive(Address.host("one"), joined.setId(calls().getLast().getId()).build());
    }
    loop.runFor(1);

    assertThat(sent)
        .filteredOn(
            each -> each.getValue() instanceof Question question && question.hasReadEvents())
        .hasSizeBetween(1, 1024);
  }

  @Test
  void aTenancyEndsUnderThousandsOfObjects_aNewCallDoesNotWaitUntilAllAreBack() {
    for (int i = 0; i < 10_000; i++) {
      post("chat/" + i, new Hint(SHARD, "one", 1, 1));
    }
    sent.clear();

    hearRoster(Roster.newBuilder().setLastTenancy(2).addAlive(2));
    post("chat/other", new Hint(SHARD, "two", 2, 1));
    loop.runFor(1);

    assertThat(calls()).hasSize(TAKEOVERS + 1).map(Call::getObject).contains("chat/other");
  }

  @Test
  void everyHostFindsTheShardUnreachable_theyAreTriedAgainAsSoonAsItHasALeader() {
    write();
    for (int turnedAway = 0; turnedAway < 3; turnedAway++) {
      Reply.Builder reply = Reply.newBuilder().setStatus(Status.SHARD_UNREACHABLE);
      reply.setId(calls().getLast().getId());
      List.of("one", "two", "three").forEach(it -> lane.receive(Address.host(it), reply.build()));
    }
    loop.runFor(1000);
    assertThat(calls()).hasSize(3);

    hearRoster(Roster.newBuilder());
    loop.runFor(400);

    assertThat(calls()).hasSize(4);
  }

  @Test
  void moreObjectsAreLostThanMayComeBackAtOnce_eachAnswerLetsTheNextGo() {
    List<String> lost = loseHostTwo().limit(TAKEOVERS + 500).toList();
    lost.forEach(object -> post(object, HOME_ONLY));
    assertThat(calls()).hasSize(TAKEOVERS);

    calls().subList(0, 200).forEach(this::answerAsHeir);
    loop.runFor(1);

    assertThat(calls()).map(Call::getObject).isEqualTo(lost.subList(0, TAKEOVERS + 200));
  }

  @Test
  void lostObjectsHaveNoHints_theirGuessesAreTakeoversToo() {
    for (String object : loseHostTwo().limit(TAKEOVERS + 500).toList()) {
      var add = new Invocation(object, "add", ByteString.EMPTY, false, "", "", false);
      lane.call(new Client(), add, results::add);
    }

    assertThat(calls()).hasSize(TAKEOVERS).allMatch(Call::getGuessed);
  }

  /** It may turn out to live on a shard that is well. */
  @Test
  void takeoversHaveEveryPlace_aNameWithoutAHintIsLookedUpAtOnce() {
    List<String> lost = loseHostTwo().limit(TAKEOVERS + 1).toList();
    lost.stream().skip(1).forEach(object -> post(object, HOME_ONLY));
    sent.clear();

    var add = new Invocation(lost.getFirst(), "add", ByteString.EMPTY, false, "", "", false);
    lane.call(new Client(), add, results::add);
    loop.runFor(10);

    assertThat(calls()).isEmpty();
    assertThat(sent)
        .anyMatch(it -> it.getValue() instanceof Question question && question.hasFindHome());
  }

  @Test
  void oneLostObjectHasThousandsOfCalls_theyTakeOnePlace() {
    List<String> lost = loseHostTwo().limit(2).toList();
    for (int i = 0; i < TAKEOVERS; i++) {
      post(lost.getFirst(), HOME_ONLY);
    }

    post(lost.getLast(), HOME_ONLY);

    assertThat(calls().getLast().getObject()).isEqualTo(lost.getLast());
  }

  @Test
  void takeoversAreNeverAnswered_theirPlacesComeFreeWhenTheyTimeOut() {
    List<String> lost = loseHostTwo().limit(2 * TAKEOVERS + 1).toList();
    lost.stream().skip(1).forEach(object -> post(object, HOME_ONLY));
    for (int millis = 0; millis < 11_000; millis += 100) {
      List.of("one", "three")
          .forEach(it -> lane.receive(Address.host(it), Ping.getDefaultInstance()));
      loop.runFor(100);
    }
    assertThat(results).hasSize(2 * TAKEOVERS);

    post(lost.getFirst(), HOME_ONLY);

    assertThat(calls().getLast().getObject()).isEqualTo(lost.getFirst());
  }

  @ParameterizedTest
  @CsvSource({"false, 500, false", "false, 1100, true", "true, 1100, false"})
  void aHostHasDeclined_itIsAskedAgainAfterASecondUnlessItIsLate(
      boolean isLate, int millisLater, boolean isAsked) {
    post(OBJECT, HOME_ONLY);
    String first = sent.getLast().getKey();
    Reply.Builder declined = Reply.newBuilder().setStatus(Status.DECLINED).setHostIsLate(isLate);
    lane.receive(Address.host(first), declined.setId(calls().getLast().getId()).build());
    loop.runFor(millisLater);

    post(OBJECT, HOME_ONLY);

    assertThat(sent.getLast().getKey().equals(first)).isEqualTo(isAsked);
  }

  /** Returns the names of its objects, without end. */
  private Stream<String> loseHostTwo() {
    lane.receive(Address.host("two"), Ping.getDefaultInstance());
    lane.linkLost("two");
    loop.runFor(600);
    Crew crew = lane.router().context.layout().crew(SHARD);
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "chat/" + i)
        .filter(object -> crew.ownerOf(object).orElseThrow().equals("two"));
  }

  private void post(String object, Hint hint) {
    hints.learn(hints.keyOf(object), hint);
    var post = new Invocation(object, "post", ByteString.EMPTY, false, "", "", false);
    lane.call(new Client(), post, results::add);
  }

  private void postFor(boolean isGone) {
    var client =
        new Answerable() {
          @Override
          public void answer(long tag, Result result) {
            results.add(result);
          }

          @Override
          public boolean isGone() {
            return isGone;
          }
        };
    var post = new Invocation(OBJECT, "post", ByteString.EMPTY, false, "", "", false);
    lane.call(new Client(), post, client, 0);
  }

  private void overloadTheObjectAndFillItsLimit() {
    write();
    reply(
        calls().getLast().getId(), Reply.newBuilder().setStatus(Status.OK).setObjectPressure(900));
    write();
  }

  private void answerAsHeir(Call call) {
    Reply reply =
        Reply.newBuilder()
            .setId(call.getId())
            .setStatus(Status.OK)
            .setTenancy(1)
            .setEpoch(2)
            .build();
    List.of("one", "three").forEach(heir -> lane.receive(Address.host(heir), reply));
  }

  private void hearRoster(Roster.Builder roster) {
    lane.receive(Address.replica("store", SHARD), roster.setShard(SHARD).build());
  }

  private void hearOtherRepliesFor(int millis, Reply.Builder reply) {
    for (int passed = 0; passed < millis; passed += 100) {
      reply(-1, reply);
      loop.runFor(99);
    }
  }

  private void write() {
    post(OBJECT, new Hint(SHARD, "one", 1, 1));
  }

  private void reply(long id, Reply.Builder reply) {
    lane.receive(Address.host("one"), reply.setId(id).build());
    loop.runFor(1);
  }

  private List<Call> calls() {
    return sent.stream()
        .map(Map.Entry::getValue)
        .filter(Call.class::isInstance)
        .map(Call.class::cast)
        .toList();
  }

  private Context context() {
    var layout =
        new Layout(
            ClusterMap.newBuilder()
                .addNodes(NodeInfo.newBuilder().setId("one"))
                .addNodes(NodeInfo.newBuilder().setId("two"))
                .addNodes(NodeInfo.newBuilder().setId("three"))
                .addGroups(
                    Group.newBuilder()
                        .setId(1)
                        .setKind(Group.Kind.PARTITION)
                        .addMembers("directory"))
                .addGroups(
                    Group.newBuilder()
                        .setId(SHARD)
                        .setKind(Group.Kind.SHARD)
                        .setFounded(true)
                        .addMembers("store")
                        .addAllHosts(List.of("one", "two", "three")))
                .build());
    return new Context(
        NodeInfo.getDefaultInstance(),
        Address.edgeLane("edge", 0),
        loop,
        (to, message) -> sent.add(Map.entry(to.node(), message)),
        new SplittableRandom(1),
        () -> layout,
        new SimpleMeterRegistry());
  }

  private static final class Silent implements Subscriber {
    @Override
    public void joined(long number) {}

    @Override
    public void refused(Result why) {}

    @Override
    public void event(Event event) {}

    @Override
    public void reset(long number) {}

    @Override
    public void stranded() {}

    @Override
    public boolean isReady() {
      return true;
    }
  }
}
