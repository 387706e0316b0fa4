package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProposalsTest {
  private static final ByteString LARGE = ByteString.copyFrom(new byte[600_000]);

  private final Queue<Task> pending = new ArrayDeque<>();
  private long nowNanos;
  private final Proposals proposals = new Proposals(pending::add, () -> nowNanos);

  @BeforeEach
  void lead() {
    proposals.open(1);
  }

  @Test
  void theLogIsSecondsBehindWithMegabytes_itTakesNoMoreUntilThoseAreApplied() {
    propose(LARGE, 10);
    nowNanos += Duration.ofSeconds(3).toNanos();

    propose(LARGE, 1);
    assertThat(pending).hasSize(10);

    while (!pending.isEmpty()) {
      pending.remove().getDone().run(Status.OK());
    }
    propose(LARGE, 10);
    assertThat(pending).hasSize(10);
  }

  @Test
  void theLogIsLateWithLittleWaiting_itStillTakesEntries() {
    propose(ByteString.copyFromUtf8("small"), 10);
    nowNanos += Duration.ofSeconds(3).toNanos();

    propose(LARGE, 1);

    assertThat(pending).hasSize(11);
  }

  private void propose(ByteString entry, int times) {
    for (int i = 0; i < times; i++) {
      proposals.propose(entry);
    }
  }
}
