package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.loop.ManualLoop;
import io.tenure.raft.api.Machine;
import io.tenure.store.kv.MemoryTable;
import io.tenure.wire.Address;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Claim;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Command;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.ShardEntry;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A host is lost with three objects of one share, on one of which a rival has insisted. */
class EarlyAnswerTest {
  private static final List<String> HOSTS = List.of("lost", "rival", "heir");
  private static final List<String> NAMES =
      Stream.iterate(0, i -> i + 1)
          .map(i -> "counter/" + i)
          .filter(name -> Shares.of(name) == 700)
          .limit(3)
          .toList();
  private static final String RESERVED = NAMES.get(1);

  private final MemoryTable table = new MemoryTable();
  private final ManualLoop loop = new ManualLoop();
  private final ArrayDeque<ByteString> proposed = new ArrayDeque<>();
  private final List<Message> sent = new ArrayList<>();
  private final Shard shard =
      new Shard(
          new Machine.Parts(1, "store", table, proposed::add, loop, (_, it) -> sent.add(it)),
          Duration.ofHours(1),
          () -> 1 << 20);

  @Test
  void heirSendsABatchAgainThatWasLoggedWithoutItsClaim_thatClaimIsNotAnsweredEarly() {
    loseHostOfReservedObject();
    Claim.Builder claim = Claim.newBuilder().setWantsShare(true);
    submit("heir", 1, claim, List.of(NAMES.getFirst()));
    int throughFirstBatch = proposed.size();
    submit("heir", 2, claim, List.of(RESERVED));
    commit(throughFirstBatch);
    submit("heir", 2, claim, List.of(RESERVED));
    submit("heir", 3, claim, List.of(NAMES.getLast()));

    assertThat(answeredEarly()).containsExactly(NAMES.getLast());
  }

  @Test
  void anOldGapMakesTheLeaderLogABatchTwice_theSecondCopyIsNotAnsweredEarly() {
    loseHostOfReservedObject();
    Claim.Builder claim = Claim.newBuilder().setWantsShare(true);
    submit("heir", 1, claim, List.of(NAMES.getFirst()));
    proposed.clear(); // The log is full, and drops the entry.
    submit("heir", 2, claim, List.of(RESERVED));
    int throughSecondBatch = proposed.size();
    submit("heir", 3, claim, List.of());
    commit(throughSecondBatch);

    submit("heir", 1, claim, List.of(NAMES.getFirst()));
    int throughFirstBatch = proposed.size();
    submit("heir", 2, claim, List.of(RESERVED));
    commit(throughFirstBatch);
    submit("heir", 2, claim, List.of(RESERVED));
    commit(proposed.size());

    assertThat(answeredEarly()).isEmpty();
  }

  @Test
  void leaderResumesItsTermWithABatchStillInTheLog_theSecondCopyIsNotAnsweredEarly() {
    loseHostOfReservedObject();
    Claim.Builder claim = Claim.newBuilder().setWantsShare(true);
    submit("heir", 1, claim, List.of(NAMES.getFirst()));
    int throughFirstBatch = proposed.size();
    submit("heir", 2, claim, List.of(RESERVED));
    shard.leaderChanged("", 1);
    commit(throughFirstBatch);
    shard.leaderChanged("store", 1);
    submit("heir", 2, claim, List.of(RESERVED));
    commit(proposed.size());

    assertThat(answeredEarly()).isEmpty();
  }

  private void loseHostOfReservedObject() {
    shard.leaderChanged("store", 1);
    for (String host : HOSTS) {
      log(
          Command.newBuilder()
              .setHost(host)
              .setOpen(OpenTenancy.newBuilder().setLengthMillis(60_000)));
    }
    submit("lost", 1, Claim.newBuilder(), NAMES);
    commit(proposed.size());
    submit("rival", 1, Claim.newBuilder().setContests(true).setInsists(true), List.of(RESERVED));
    commit(proposed.size());
    log(Command.newBuilder().setEnd(Command.End.newBuilder().setTenancy(1).setLastBatch(1)));
  }

  private void submit(String host, long number, Claim.Builder claim, List<String> objects) {
    Batch.Builder batch = Batch.newBuilder().setTenancy(HOSTS.indexOf(host) + 1).setNumber(number);
    objects.forEach(it -> batch.addOperationsBuilder().setObject(it).setClaim(claim));
    shard.receive(Address.host(host), batch.build());
    loop.runFor(20);
  }

  private void commit(int entries) {
    for (int i = 0; i < entries; i++) {
      shard.apply(table.appliedIndex() + 1, proposed.remove());
    }
  }

  private void log(Command.Builder command) {
    shard.apply(
        table.appliedIndex() + 1,
        ShardEntry.newBuilder().addCommands(command).build().toByteString());
  }

  private Stream<String> answeredEarly() {
    return sent.stream()
        .filter(BatchResult.class::isInstance)
        .map(BatchResult.class::cast)
        .filter(result -> result.getVerdict() == BatchResult.Verdict.INHERITED)
        .flatMap(result -> result.getClaimsList().stream())
        .map(ClaimResult::getObject);
  }
}
