package io.tenure.store.shard.moves;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.group.Machine;
import io.tenure.kv.MemoryTable;
import io.tenure.loop.ManualLoop;
import io.tenure.store.shard.leading.GroupLocator;
import io.tenure.store.shard.leading.PeerClient;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.wire.Answer;
import io.tenure.wire.Question;
import io.tenure.wire.ShareTable;
import io.tenure.wire.ShareTables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

class HomeProofsTest {
  private static final int SHARD = 3;
  private static final int FIRST_HOME = 4;
  private static final String GENERATED = "a/generated";

  /** The names of the type "a" are in one partition, and all others in another. */
  private static final GroupLocator GROUPS =
      new GroupLocator() {
        @Override
        public List<String> membersOf(int group) {
          return List.of("store");
        }

        @Override
        public boolean isShard(int group) {
          return group == SHARD;
        }

        @Override
        public int generatedHome(String object) {
          return object.equals(GENERATED) ? FIRST_HOME : 0;
        }

        @Override
        public int partitionOf(String object) {
          return object.startsWith("a/") ? 1 : 2;
        }
      };

  @Test
  void generatedNamesShareComesAndGoes_itNeedsNoProofExactlyWhileItsClaimIsAdmitted() {
    var table = new MemoryTable();
    var parts = new Machine.Parts(SHARD, "store", table, _ -> {}, new ManualLoop(), (_, _) -> {});
    var ledger = new Ledger(table, 1, () -> 1 << 20);
    var proofs = new HomeProofs(parts, ledger, GROUPS, new PeerClient(parts, GROUPS, () -> true));

    IntConsumer takeAllFrom =
        source ->
            ledger.shares.arrive(
                SHARD,
                ShareTables.lineageOf(source, ShareTable.getDefaultInstance(), ShareTables.all()));

    takeAllFrom.accept(FIRST_HOME + 1);
    assertThat(proofs.needsNoProof(GENERATED)).isEqualTo(proofs.admitsClaim(GENERATED)).isFalse();
    takeAllFrom.accept(FIRST_HOME);
    assertThat(proofs.needsNoProof(GENERATED)).isEqualTo(proofs.admitsClaim(GENERATED)).isTrue();
    ledger.shares.depart(FIRST_HOME, ShareTables.all());
    assertThat(proofs.needsNoProof(GENERATED)).isEqualTo(proofs.admitsClaim(GENERATED)).isFalse();
  }

  @Test
  void onePartitionAnswersNothing_theNamesOfAnotherAreStillProved() {
    var table = new MemoryTable();
    List<Question> sent = new ArrayList<>();
    var parts =
        new Machine.Parts(
            SHARD, "store", table, _ -> {}, new ManualLoop(), (_, it) -> sent.add((Question) it));
    var peers = new PeerClient(parts, GROUPS, () -> true);
    var proofs = new HomeProofs(parts, new Ledger(table, 1, () -> 1 << 20), GROUPS, peers);

    for (int i = 0; i < 5000; i++) {
      proofs.admitsClaim("a/" + i);
    }
    sent.clear();

    assertThat(proofs.admitsClaim("b/x")).isFalse();
    for (Question question : sent) {
      peers.answered("store", Answer.newBuilder().setId(question.getId()).setHome(SHARD).build());
    }

    assertThat(proofs.admitsClaim("b/x")).isTrue();
  }
}
