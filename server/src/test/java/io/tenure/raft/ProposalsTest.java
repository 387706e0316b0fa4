package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.google.protobuf.ByteString;
import io.tenure.raft.jraft.PeerClocks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProposalsTest {
  private static final ByteString LARGE = ByteString.copyFrom(new byte[600_000]);

  private final List<Task> proposed = new ArrayList<>();
  private long nowNanos;
  private final SharedRoom room = new SharedRoom(2 * Proposals.MOST_BYTES);
  private final Proposals proposals =
      new Proposals(proposed::add, () -> nowNanos, new PeerClocks(), room);

  @Test
  void tooManyBytesAreUnapplied_proposalsAreDropped_untilOneIsApplied() {
    ByteString half = ByteString.copyFrom(new byte[(int) Proposals.MOST_BYTES / 2]);
    proposals.open(7);
    for (int i = 0; i < 3; i++) {
      proposals.propose(half);
    }
    assertThat(proposed).extracting(Task::getExpectedTerm).containsExactly(7L, 7L);

    proposed.getFirst().getDone().run(Status.OK());
    proposals.propose(half);

    assertThat(proposed).hasSize(3);
  }

  @Test
  void tooManyEntriesAreUnapplied_proposalsAreDropped() {
    proposals.open(7);
    for (int i = 0; i <= Proposals.MOST_ENTRIES; i++) {
      proposals.propose(ByteString.EMPTY);
    }

    assertThat(proposed).hasSize(Proposals.MOST_ENTRIES);
  }

  @Test
  void theLogIsSecondsBehindWithMegabytes_itTakesNoMoreUntilThoseAreApplied() {
    proposals.open(1);
    propose(LARGE, 10);
    nowNanos += Duration.ofSeconds(3).toNanos();

    propose(LARGE, 1);
    assertThat(proposed).hasSize(10);

    while (!proposed.isEmpty()) {
      proposed.removeFirst().getDone().run(Status.OK());
    }
    propose(LARGE, 10);
    assertThat(proposed).hasSize(10);
  }

  @Test
  void theLogIsLateWithLittleWaiting_itStillTakesEntries() {
    proposals.open(1);
    propose(ByteString.copyFromUtf8("small"), 10);
    nowNanos += Duration.ofSeconds(3).toNanos();

    propose(LARGE, 1);

    assertThat(proposed).hasSize(11);
  }

  private void propose(ByteString entry, int times) {
    for (int i = 0; i < times; i++) {
      proposals.propose(entry);
    }
  }

  @Test
  void manyGroupsProposeLargeEntries_togetherTheyStayWithinTheNodesRoom_andSmallOnesStillPass() {
    List<Proposals> groups =
        Stream.generate(() -> new Proposals(proposed::add, () -> nowNanos, new PeerClocks(), room))
            .limit(20)
            .toList();
    ByteString large = ByteString.copyFrom(new byte[15 << 20]);
    groups.forEach(group -> group.open(1));

    groups.forEach(group -> group.propose(large));
    assertThat(proposed).hasSize(4);

    groups.getLast().propose(ByteString.copyFromUtf8("renewal"));
    assertThat(proposed).hasSize(5);
  }
}
