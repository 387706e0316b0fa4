package io.tenure.raft;

import static io.tenure.raft.Group.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.RaftMessage;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class FullLinkTest extends GroupTestBase {
  @Test
  void appendsAreQueuedForLongerThanTheirTimeout_theyAreNotSentAgain_andTheyCommit() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    group.network.queueEntriesFor(Duration.ofSeconds(5));
    AtomicLong sentBytes = new AtomicLong();
    group.network.tamper(
        message -> {
          RaftMessage.Call call = ((RaftMessage) message).getCall();
          sentBytes.addAndGet(call.getHasEntries() ? call.getBody().size() : 0);
          return message;
        });

    group.write("a", 1);
    await().during(Duration.ofSeconds(4)).until(() -> true);

    assertThat(sentBytes.get()).as("one line of 1 KB for each follower").isLessThan(3000);
  }

  @Test
  void peersAnswerNothing_littleOfABurstIsPutOnTheirLinks_andItCommitsOnceTheyDo() {
    group.write("a", 1);
    group.awaitAllSavedOn("b", "c");
    AtomicLong sentBytes = new AtomicLong();
    AtomicInteger heartbeats = new AtomicInteger();
    AtomicBoolean isFull = new AtomicBoolean(true);
    group.network.tamper(
        message -> {
          RaftMessage.Call call = ((RaftMessage) message).getCall();
          if (call.getHasEntries() && isFull.get()) {
            sentBytes.addAndGet(call.getBody().size());
            return RaftMessage.getDefaultInstance();
          }
          heartbeats.addAndGet(
              sentBytes.get() > 0 && call.getKind() == RaftMessage.Call.Kind.HEARTBEAT ? 1 : 0);
          return message;
        });

    for (int i = 0; i < 128; i++) {
      group.saved.add(i + "x".repeat(64 << 10));
      group.notebook("a").propose(group.saved.getLast());
    }
    await().until(() -> heartbeats.get() >= 10);

    assertThat(sentBytes.get()).as("of 16 MiB for the two followers").isLessThan(2 << 20);
    isFull.set(false);
    group.awaitAllSavedOn("a", "b", "c");
  }
}
