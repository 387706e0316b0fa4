package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProposalsTest {
  private static final ByteString LARGE = ByteString.copyFrom(new byte[600_000]);

  /** The term of each entry that Raft has been given. Its index is its place here, from 1. */
  private final List<Long> proposed = new ArrayList<>();

  private long nowNanos;
  private final SharedRoom room = new SharedRoom(2 * Proposals.MOST_BYTES);
  private final Proposals proposals = newProposals();

  private Proposals newProposals() {
    var made = new AtomicReference<Proposals>();
    made.set(
        new Proposals(() -> made.get().passTo(this::take), () -> nowNanos, new PeerClocks(), room));
    return made.get();
  }

  private long take(long term, ByteString entry) {
    proposed.add(term);
    return proposed.size();
  }

  @Test
  void tooManyBytesAreUnapplied_proposalsAreDropped_untilOneIsApplied() {
    ByteString half = ByteString.copyFrom(new byte[(int) Proposals.MOST_BYTES / 2]);
    proposals.open(7);
    for (int i = 0; i < 3; i++) {
      proposals.propose(half);
    }
    assertThat(proposed).containsExactly(7L, 7L);

    proposals.applied(1);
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

    proposals.applied(10);
    proposed.clear();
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

  @Test
  void aHandOverFails_itsEntriesStillCount_butThoseOfAnEarlierTermDoNot() {
    proposals.open(1);
    propose(ByteString.EMPTY, Proposals.MOST_ENTRIES);
    proposals.shut(1);
    proposals.open(1);
    propose(ByteString.EMPTY, 1);
    assertThat(proposed).hasSize(Proposals.MOST_ENTRIES);
    proposals.open(3);
    propose(ByteString.EMPTY, 1);
    assertThat(proposed).endsWith(3L);
  }

  private void propose(ByteString entry, int times) {
    for (int i = 0; i < times; i++) {
      proposals.propose(entry);
    }
  }

  @Test
  void manyGroupsProposeLargeEntries_togetherTheyStayWithinTheNodesRoom_andSmallOnesStillPass() {
    List<Proposals> groups = Stream.generate(this::newProposals).limit(20).toList();
    ByteString large = ByteString.copyFrom(new byte[15 << 20]);
    groups.forEach(group -> group.open(1));

    groups.forEach(group -> group.propose(large));
    assertThat(proposed).hasSize(4);

    groups.getLast().propose(ByteString.copyFromUtf8("renewal"));
    assertThat(proposed).hasSize(5);
  }
}
