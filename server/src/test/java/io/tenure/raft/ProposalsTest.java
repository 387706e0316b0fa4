package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProposalsTest {
  private final List<Task> proposed = new ArrayList<>();
  private final Proposals proposals = new Proposals(proposed::add);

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
}
