package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.tenure.group.Machine;
import io.tenure.kv.MemoryTable;
import io.tenure.legacy.ProtoBatch;
import io.tenure.legacy.ProtoCommit;
import io.tenure.legacy.ProtoOperation;
import io.tenure.loop.ManualLoop;
import io.tenure.store.shard.leases.TenancyAdmission;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.BatchResult.Verdict;
import io.tenure.wire.Batches;
import io.tenure.wire.Claim;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Command;
import io.tenure.wire.Entry;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.Question;
import io.tenure.wire.ShardEntry;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Shares;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Strikes;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What whoever has a host's key can send to a shard's leader. */
class ForgedBatchTest {
  private static final String OBJECT = "counter/x";
  private static final ByteString GARBAGE = ByteString.copyFrom(new byte[] {-1});
  private static final ProtoOperation CLAIM =
      ProtoOperation.newBuilder().setObject(OBJECT).setClaim(Claim.getDefaultInstance()).build();
  private static final ProtoOperation OF_A_LATER_VERSION =
      ProtoOperation.newBuilder()
          .setUnknownFields(
              UnknownFieldSet.newBuilder()
                  .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                  .build())
          .build();

  private final ManualLoop loop = new ManualLoop();
  private final MemoryTable table = new MemoryTable();
  private final ArrayDeque<ByteString> proposed = new ArrayDeque<>();
  private final List<Message> sent = new ArrayList<>();
  private final Shard shard =
      new Shard(
          new Machine.Parts(1, "store", table, proposed::add, loop, (_, it) -> sent.add(it)),
          Duration.ofHours(1),
          () -> 1 << 20);

  /** The host "host" has tenancy 1, whose first batch has won the object. */
  ForgedBatchTest() {
    shard.leaderChanged("store", 1);
    askToOpen("host", OpenTenancy.newBuilder().setLengthMillis(2500));
    applyProposed();
    send(batch(1, 1, CLAIM));
  }

  static Stream<ProtoOperation> thatEarlierVersionsLoggedAndThrewOn() {
    return Stream.of(
        ProtoOperation.newBuilder().setObject(OBJECT).build(),
        write(StateKeys.ALARMS, GARBAGE),
        write(StateKeys.OUTBOX_HEAD, GARBAGE));
  }

  static Stream<ProtoOperation> malformed() {
    return Stream.concat(
        thatEarlierVersionsLoggedAndThrewOn(),
        Stream.of(
            OF_A_LATER_VERSION,
            CLAIM.toBuilder().setObject("x".repeat(70_000)).build(),
            write(ByteString.copyFromUtf8("x".repeat(70_000)), GARBAGE),
            write(StateKeys.END, GARBAGE),
            write(
                ByteString.copyFrom(new byte[] {StateKeys.OUTBOX_ITEM, 0, 0, 0, 0, 0, 0, 0, 0}),
                OutboxItem.newBuilder().setReceiver("no type").build().toByteString()),
            write(ByteString.copyFrom(new byte[] {StateKeys.OUTBOX_ITEM}), GARBAGE),
            write(ByteString.copyFrom(new byte[] {StateKeys.LAST_RECEIVED}), GARBAGE),
            write(ByteString.copyFrom(new byte[] {StateKeys.KEPT_ANSWER}), GARBAGE),
            commit(
                ProtoCommit.newBuilder()
                    .setStrikes(Strikes.newBuilder().setReason("x".repeat(5000)))),
            commit(ProtoCommit.newBuilder().setKey(KeyRecord.newBuilder().setStatusValue(77))),
            commit(ProtoCommit.newBuilder().setKey(KeyRecord.newBuilder().setRecordedMillis(-1)))));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("malformed")
  void aBatchIsMalformed_itIsRefusedAndNotLogged(ProtoOperation operation) {
    long index = table.appliedIndex();

    assertThat(send(batch(1, 2, operation))).isEqualTo(Verdict.FENCED);
    assertThat(table.appliedIndex()).isEqualTo(index);
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("thatEarlierVersionsLoggedAndThrewOn")
  void theLogHoldsAMalformedBatch_noneOfItIsTakenAndTheShardGoesOn(ProtoOperation operation) {
    ProtoOperation sound = write(GARBAGE.substring(1), GARBAGE);
    ProtoOperation.Builder second = operation.toBuilder();
    if (second.hasCommit()) {
      second.getCommitBuilder().setSequence(2);
    }

    applyLogged(tree(1, 2, sound, second.build()));

    assertThat(((BatchResult) sent.getLast()).getVerdict()).isEqualTo(Verdict.FENCED);
    assertThat(send(batch(1, 2, sound))).isEqualTo(Verdict.APPLIED);
  }

  @Test
  void aBatchHasUnreadableBytesOrTheOldForm_itIsRefusedAndNotLogged() {
    long index = table.appliedIndex();

    assertThat(send(batch(1, 2).toBuilder().setOperations(GARBAGE).build()))
        .isEqualTo(Verdict.FENCED);
    assertThat(send(Batches.asOldReleasesLogged(tree(1, 2, CLAIM)))).isEqualTo(Verdict.FENCED);

    assertThat(table.appliedIndex()).isEqualTo(index);
  }

  @Test
  void aBatchClearsThousandsOfRangesOfOneObject_itIsRefused() {
    ProtoOperation[] commits = new ProtoOperation[4];
    for (int i = 0; i < commits.length; i++) {
      ProtoOperation.Builder operation = commit(ProtoCommit.newBuilder()).toBuilder();
      ProtoCommit.Builder commit = operation.getCommitBuilder().setSequence(i + 1);
      for (int range = 0; range < 500; range++) {
        commit.addClearsBuilder().setTo(ByteString.copyFromUtf8(i + "/" + range));
      }
      commits[i] = operation.build();
    }

    assertThat(send(batch(1, 2, commits))).isEqualTo(Verdict.FENCED);
    assertThat(send(batch(1, 2, commits[0]))).isEqualTo(Verdict.APPLIED);
  }

  @Test
  void theLogHoldsAnOperationOfALaterVersion_theReplicaStops() {
    assertThatThrownBy(() -> applyLogged(tree(1, 2, OF_A_LATER_VERSION)))
        .hasMessageContaining("later version");
  }

  @Test
  void aBatchNamesATenancyThatIsOnItsWayToAnotherHost_itIsNotApplied() {
    askToOpen("honest", OpenTenancy.newBuilder().setLengthMillis(2500));
    shard.receive(Address.host("host"), batch(2, 1, CLAIM.toBuilder().setObject("a/b").build()));
    applyProposed();

    shard.receive(Address.host("honest"), batch(2, 1, CLAIM.toBuilder().setObject("a/c").build()));
    applyProposed();

    assertThat(((BatchResult) sent.getLast()).getClaims(0).getHolder()).isEqualTo("honest");
  }

  /** The wanted outcome is a lease for the honest host. It is sent to the other instead. */
  @Test
  void aHostTakesEveryVacantShare_anotherCanStillStartAnObject_expectedToFail() {
    ByteString all = Shares.encode(ShareTables.all());
    send(batch(1, 2, ProtoOperation.newBuilder().setTakeShares(all).build()));
    askToOpen("honest", OpenTenancy.newBuilder().setLengthMillis(2500));
    applyProposed();

    shard.receive(Address.host("honest"), batch(2, 1, CLAIM.toBuilder().setObject("a/c").build()));
    applyProposed();

    ClaimResult claim = ((BatchResult) sent.getLast()).getClaims(0);
    assertThat(claim.getHolder()).isEmpty();
    assertThat(claim.getHeir()).isEqualTo("host");
  }

  @Test
  void aHostAsksForUnboundedTenancies_itIsDeclined() {
    sent.clear();
    askToOpen("host", OpenTenancy.newBuilder().setLengthMillis(3001));
    askToOpen("host", OpenTenancy.newBuilder().setLengthMillis(1).setEpochFloor(Long.MAX_VALUE));
    assertThat(sent).hasSize(2).allMatch(answer -> ((Answer) answer).hasDeclined());

    for (int i = 0; i < TenancyAdmission.MOST_PER_HOST; i++) {
      askToOpen("host", OpenTenancy.newBuilder().setLengthMillis(3000));
    }

    assertThat(sent).hasSize(3);
  }

  @Test
  void aHostPadsTheTermsOfATenancy_itIsDeclined() {
    var padding =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFrom(new byte[100]));
    UnknownFieldSet unknown = UnknownFieldSet.newBuilder().addField(999, padding.build()).build();
    sent.clear();

    askToOpen("host", OpenTenancy.newBuilder().setLengthMillis(2500).setUnknownFields(unknown));

    assertThat(sent).hasSize(1).allMatch(answer -> ((Answer) answer).hasDeclined());
  }

  private void askToOpen(String host, OpenTenancy.Builder terms) {
    shard.receive(Address.host(host), Question.newBuilder().setOpenTenancy(terms).build());
  }

  private Verdict send(Batch batch) {
    shard.receive(Address.host("host"), batch);
    applyProposed();
    return ((BatchResult) sent.getLast()).getVerdict();
  }

  private void applyLogged(ProtoBatch old) {
    Batch batch = Batches.asOldReleasesLogged(old);
    Command.Builder command = Command.newBuilder().setHost("host").setBatch(batch);
    proposed.add(ShardEntry.newBuilder().addCommands(command).build().toByteString());
    applyProposed();
  }

  private void applyProposed() {
    loop.runFor(5);
    while (!proposed.isEmpty()) {
      shard.apply(table.appliedIndex() + 1, proposed.remove());
    }
  }

  private static Batch batch(long tenancy, long number, ProtoOperation... operations) {
    return Batches.flat(tree(tenancy, number, operations));
  }

  private static ProtoBatch tree(long tenancy, long number, ProtoOperation... operations) {
    ProtoBatch.Builder batch = ProtoBatch.newBuilder().setTenancy(tenancy).setNumber(number);
    return batch.addAllOperations(List.of(operations)).build();
  }

  private static ProtoOperation write(ByteString key, ByteString value) {
    return commit(
        ProtoCommit.newBuilder().addWrites(Entry.newBuilder().setKey(key).setValue(value)));
  }

  private static ProtoOperation commit(ProtoCommit.Builder commit) {
    return ProtoOperation.newBuilder()
        .setObject(OBJECT)
        .setCommit(commit.setEpoch(1).setSequence(1))
        .build();
  }
}
