package io.tenure.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.admin.Envoy;
import io.tenure.admin.SecondCopysDatabase.Part;
import io.tenure.admin.StateSelection;
import io.tenure.api.Alarm;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.legacy.EarlierFormats;
import io.tenure.store.shard.Shard;
import io.tenure.store.shard.backups.MovedObjects;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Call;
import io.tenure.wire.Group;
import io.tenure.wire.MoveVerdict;
import io.tenure.wire.Question;
import io.tenure.wire.Reply;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Status;
import io.tenure.wire.TransferOrder;
import io.tenure.wire.TransferVerdict;
import io.tenure.wire.WakeUp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster is upgraded with the damage that transfers could do before format 4. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class SecondCopiesTest {
  private static final int DIRECTORY = 1;
  private static final int HOME = 2;
  private static final int FAR = 3;
  private static final int STRAY = 4;
  private static final int SPARE = 5;
  private static final Address PROBE = Address.edgeLane("a-edge", 9);

  public static final class Notes extends DurableObject {
    private final DurableMap<String> notes = map("notes", String.class);

    public void write(String note) {
      notes.put(note, note);
      setAlarm("soon", now().plusSeconds(100));
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      emit("rung");
    }

    @ReadOnly
    public List<String> all() {
      return List.copyOf(notes.all().values());
    }
  }

  /** Each write but the first adds 12 MB. */
  public static final class Scans extends DurableObject {
    public Scans() {
      sql().migrate(1, "CREATE TABLE scans (note TEXT, picture BLOB)");
    }

    public void write(String note) {
      for (int i = 0; i < (note.equals("first") ? 1 : 12); i++) {
        sql()
            .execute(
                "INSERT INTO scans SELECT ? || ' scan ' || (count(*) + 10), randomblob(1000000) FROM scans",
                note);
      }
    }
  }

  private final Workbench bench;
  private final SimCluster cluster;
  private final List<Message> heard = new ArrayList<>();
  private long lastId;
  private String object = "notes/x";

  SecondCopiesTest(long seed) {
    bench = new Workbench(SimCluster.FIRST_SEED_WITH_TRANSFERS + seed, Notes.class, Scans.class);
    cluster = bench.cluster;
    cluster.checksLeases = false;
    cluster.groups.forEach(group -> group.dropsWork = false);
    cluster.setUpgradedFrom(0);
    cluster.setFormat(EarlierFormats.SECOND, cluster.network.nodes.values());
    listen();
    bench.world.runFor(5000);
    ask(DIRECTORY, Question.newBuilder().setCreateHome(HOME));
    bench.call(object, "write", Map.of("note", "first"));
  }

  @Test
  void afterTheUpgrade_theCopyIsNamed_takesNoCall_andIsNotWoken() {
    fork();

    upgrade();

    assertThat(secondCopies()).containsExactly(object);
    assertThat(writeAt(STRAY).getMovedTo()).isEqualTo(HOME);
    cluster.network.tap = heard::add;
    bench.world.runFor(120_000);
    assertThat(heard).noneMatch(it -> it instanceof WakeUp wakeUp && wakeUp.getShard() == STRAY);
    assertOriginalServes();
  }

  @Test
  void theDirectoryDoesNotAnswerAfterTheUpgrade_theCopyTakesNoCall_ringsNoAlarm_andDoesNotMove() {
    fork();
    cluster.network.loses = it -> it instanceof Question question && question.hasConfirmMap();
    long commits = commitsOfTheCopy();
    restartOnThisRelease();
    bench.world.runFor(120_000);

    sendWrite(STRAY);
    Question.Builder move = Question.newBuilder();
    move.getMoveBuilder().setToShard(FAR).setMoves(0);
    ask(STRAY, move);
    bench.world.runFor(10_000);
    cluster.network.loses = _ -> false;
    bench.world.runFor(10_000);

    assertThat(secondCopies()).containsExactly(object);
    assertThat(commitsOfTheCopy()).isEqualTo(commits);
    assertOriginalServes();
  }

  @Test
  void theCopyHasMovedToAShardThatWasInNoTransfer_itIsSetAsideThere() {
    fork();
    cluster.network.loses = it -> it instanceof Question question && question.hasNewHome();
    moveDirectly(STRAY, FAR);

    restartOnThisRelease();
    cluster.network.loses = _ -> false;
    bench.world.runFor(20_000);

    assertThat(copyIn(FAR)).contains("second");
    assertThat(writeAt(FAR).getMovedTo()).isEqualTo(HOME);
    assertOriginalServes();
  }

  @Test
  void theSearchDoesNotGetOn_aSoundObjectServesAllTheSame() {
    bench.home = "a";
    for (int i = 0; i < 20; i++) {
      bench.call("notes/other-" + i, "write", Map.of("note", "any"));
    }
    cluster.network.loses =
        it ->
            it instanceof Question question
                && question.hasConfirmMap()
                && !question.getObject().equals(object);

    upgrade();

    assertOriginalServes();
    assertThat(bench.await("notes/other-0", "all", Map.of(), "").code()).isNotEqualTo(Code.OK);
  }

  @Test
  void theCopyIsCalledWithoutPauseFromTheStart_noCallIsApplied() {
    fork();
    restartOnThisRelease();
    heard.clear();

    for (int i = 0; i < 500; i++) {
      sendWrite(STRAY);
      bench.world.runFor(20);
    }

    assertThat(heard)
        .isNotEmpty()
        .noneMatch(it -> it instanceof Reply reply && reply.getStatus() == Status.OK);
    assertThat(secondCopies()).containsExactly(object);
  }

  @Test
  void anOperatorReadsTheCopyAndDiscardsIt_butCannotDiscardTheObject() {
    fork();
    upgrade();
    cluster.stores.forEach(bench::restart);
    bench.world.runFor(10_000);

    assertThat(secondCopies()).containsExactly(object);
    assertThat(copyIn(STRAY)).contains("second").doesNotContain("first");
    assertThat(discard(HOME)).isEqualTo(Code.NOT_FOUND);
    assertThat(discard(STRAY)).isEqualTo(Code.OK);

    bench.world.runFor(1000);
    assertThat(copyIn(STRAY)).isEqualTo("[]");
    assertThat(secondCopies()).isEmpty();
    assertThat(writeAt(STRAY).getMovedTo()).isEqualTo(HOME);
    assertOriginalServes();
  }

  @Test
  void theCopyHasADatabase_anOperatorGetsItsFile_inParts() {
    object = "scans/x";
    ask(DIRECTORY, Question.newBuilder().setCreateHome(HOME));
    bench.call(object, "write", Map.of("note", "first"));
    fork();
    assertThat(writeAt(STRAY).getStatus()).isEqualTo(Status.OK);
    upgrade();

    Part first = databaseIn(STRAY, 1);
    String file = first.bytes().concat(databaseIn(STRAY, 2).bytes()).toString(ISO_8859_1);

    assertThat(first.parts()).isEqualTo(2);
    assertThat(file.startsWith("SQLite format 3")).isTrue();
    int pagesByItsHeader = first.bytes().asReadOnlyByteBuffer().getInt(28);
    assertThat(file.length()).isEqualTo(pagesByItsHeader * 4096);
    assertThat(IntStream.range(10, 34)).allMatch(row -> file.contains("second scan " + row));
    assertThat(file.contains("first scan")).isFalse();
    assertThat(databaseIn(HOME, 1).parts()).isZero();
  }

  @Test
  void theObjectIsMovedToTheCopysShard_thatIsRefusedUntilTheCopyIsDiscarded() {
    fork();
    moveDirectly(HOME, FAR);

    moveDirectly(FAR, STRAY);
    assertThat(statusAt(FAR).getMoveStatus().getMetSecondCopy()).isTrue();
    upgrade();
    transfer(2, HOME, STRAY);
    transfer(3, SPARE, STRAY);
    assertThat(moveHome()).isEqualTo(Code.BAD_REQUEST);
    assertThat(copyIn(STRAY)).contains("second");
    assertOriginalServes();

    discard(STRAY);
    assertThat(moveHome()).isEqualTo(Code.OK);
    assertOriginalServes();
  }

  @Test
  void theCopysShareGoesWhereTheObjectHasBeen_theCopyAndTheForwardBothHold() {
    fork();
    upgrade();
    moveDirectly(HOME, FAR);

    transfer(2, STRAY, HOME);

    assertThat(statusAt(STRAY).getShareIsAt()).isEqualTo(HOME);
    assertThat(secondCopies()).containsExactly(object);
    assertThat(copyIn(HOME)).contains("second");
    assertThat(writeAt(HOME).getMovedTo()).isEqualTo(FAR);
  }

  @Test
  void theTwoSharesAreToBeMerged_thatWaitsUntilTheCopyIsDiscarded() {
    fork();
    upgrade();

    transfer(2, HOME, STRAY);
    assertThat(statusAt(HOME).hasShareIsAt()).isFalse();
    assertThat(copyIn(STRAY)).contains("second");

    discard(STRAY);
    transfer(3, HOME, STRAY);
    assertThat(statusAt(HOME).getShareIsAt()).isEqualTo(STRAY);
    assertOriginalServes();
  }

  @Test
  void aBackupIsTaken_itHasTheCopyAsSuch() {
    fork();
    upgrade();
    var backup = new MovedObjects();

    new SimBackup(bench.world, cluster).takeAndRead(pages -> pages.forEach(backup::note));
    bench.world.runFor(20_000);

    assertThat(backup.forked.warnings()).singleElement().asString().contains(object, "shard 4");
  }

  @Test
  void oldForwardsHaveBeenMergedIntoACircle_theyLeadToTheObjectAfterTheUpgrade() {
    moveDirectly(HOME, FAR);
    moveDirectly(FAR, STRAY);
    moveDirectly(STRAY, SPARE);
    ask(HOME, Question.newBuilder().setMoveVerdict(MoveVerdict.newBuilder().setMove(4)));
    cluster.setFormat(EarlierFormats.THIRD, cluster.network.nodes.values());
    transfer(1, STRAY, HOME);
    assertThat(writeAt(HOME).getMovedTo()).isEqualTo(FAR);
    assertThat(writeAt(FAR).getMovedTo()).isEqualTo(STRAY);
    assertThat(writeAt(STRAY).getMovedTo()).isEqualTo(HOME);

    upgrade();

    assertThat(writeAt(HOME).getMovedTo()).isEqualTo(SPARE);
    assertOriginalServes();
  }

  /** A transfer is aborted, and its target then grants the name as if it had not asked about it. */
  private void fork() {
    cluster.setFormat(EarlierFormats.THIRD, cluster.network.nodes.values());
    ask(
        STRAY,
        Question.newBuilder().setTransferVerdict(TransferVerdict.newBuilder().setTransfer(1)));
    cluster.network.forger =
        (_, to, message) ->
            to.equals(Address.replica(to.node(), STRAY)) && message instanceof Answer answer
                ? answer.toBuilder().setHome(STRAY).build()
                : message;
    assertThat(writeAt(STRAY).getStatus()).isEqualTo(Status.OK);
    cluster.network.forger = (_, _, message) -> message;
  }

  private void restartOnThisRelease() {
    bench.upgradeFrom(EarlierFormats.THIRD);
    listen();
  }

  private void listen() {
    cluster.edges.getFirst().mailboxes.put(PROBE.mailbox(), (_, it) -> heard.add(it));
  }

  private void upgrade() {
    restartOnThisRelease();
    bench.world.runFor(10_000);
  }

  private void assertOriginalServes() {
    assertThat(bench.call(object, "all", Map.of())).hasToString("[\"first\"]");
  }

  private long commitsOfTheCopy() {
    Question.Builder look = Question.newBuilder().setDescribe(Question.Plain.getDefaultInstance());
    return ask(STRAY, look).getDescription().getLease().getSequence();
  }

  private List<String> secondCopies() {
    return cluster.shardsAt(cluster.stores.getFirst()).stream()
        .flatMap(Shard::secondCopies)
        .toList();
  }

  private String copyIn(int shard) {
    var page = envoy().secondCopy(object, shard, StateSelection.ALL, 100);
    bench.world.runFor(4000);
    return page.resultNow().entries().toString();
  }

  private Part databaseIn(int shard, int number) {
    var part = envoy().databaseOfSecondCopy(object, shard, number);
    bench.world.runFor(4000);
    return part.resultNow();
  }

  private Envoy envoy() {
    SimNode edge = cluster.edges.getFirst();
    Address address = Address.member(edge.id());
    var envoy = new Envoy(cluster.context(edge, address), Optional::empty);
    edge.mailboxes.put(address.mailbox(), envoy);
    return envoy;
  }

  private Code discard(int shard) {
    return await(
        then -> cluster.laneOf(cluster.edges.getFirst()).discardSecondCopy(object, shard, then));
  }

  private Code moveHome() {
    return await(then -> cluster.laneOf(cluster.edges.getFirst()).move(object, "a", then));
  }

  private Code await(Consumer<Consumer<Result>> request) {
    List<Result> results = new ArrayList<>();
    request.accept(results::add);
    while (results.isEmpty()) {
      bench.world.runFor(10);
    }
    return results.getFirst().code();
  }

  private void transfer(long id, int from, int to) {
    TransferOrder.Builder order =
        TransferOrder.newBuilder()
            .setId(id)
            .setToShard(to)
            .setShares(ShareTables.bytes(ShareTables.all()));
    List<Group> news = List.of(Group.newBuilder().setId(from).setTransfer(order).build());
    cluster.network.nodes.values().forEach(node -> cluster.amendGroups(node, news));
    bench.world.runFor(20_000);
  }

  private void moveDirectly(int from, int to) {
    Question.Builder request = Question.newBuilder();
    request.getMoveBuilder().setToShard(to).setMoves(statusAt(from).getMoveStatus().getMoves());
    ask(from, request);
    bench.world.runFor(5000);
  }

  private Answer statusAt(int shard) {
    Question.Builder look = Question.newBuilder();
    look.getMoveBuilder();
    return ask(shard, look);
  }

  private Answer ask(int group, Question.Builder question) {
    Address leader = Address.replica(cluster.groups.get(group - 1).leader().id(), group);
    cluster.network.outbox(PROBE).send(leader, question.setId(++lastId).setObject(object).build());
    return awaitOne(Answer.class);
  }

  /** As an edge would whose hint names this shard. */
  private Reply writeAt(int shard) {
    sendWrite(shard);
    return awaitOne(Reply.class);
  }

  private void sendWrite(int shard) {
    Call.Builder call = Call.newBuilder().setId(++lastId).setObject(object).setShard(shard);
    call.setChosen(true)
        .setMethod("write")
        .setArguments(ByteString.copyFromUtf8("{\"note\":\"second\"}"));
    Address host = Address.host(cluster.layout.crew(shard).ownerOf(object).orElseThrow());
    cluster.network.outbox(PROBE).send(host, call.build());
  }

  private <T> T awaitOne(Class<T> kind) {
    heard.clear();
    bench.world.runFor(3000);
    return heard.stream().filter(kind::isInstance).map(kind::cast).findFirst().orElseThrow();
  }
}
