package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import io.tenure.flow.ByteBudget;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The inboxes of a node with 512 MiB of heap, whose loops are all stalled at first. */
class InboxTest {
  private static final Message MEBIBYTE = BytesValue.of(ByteString.copyFrom(new byte[1 << 20]));

  private final ByteBudget budget = Inbox.newBudget(512 << 20);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int deliveredCount;

  @Test
  void manyGroupsAreFlooded_togetherTheyHoldNoMoreThanAnEighthOfTheHeap() {
    Stream.generate(this::newInbox).limit(10).forEach(inbox -> offer(inbox, MEBIBYTE, 100));

    assertThat(deliverAll()).isBetween(32, 64);
  }

  @Test
  void anotherGroupHasTakenAllRoom_smallMessagesAndOneLargeOneStillArrive() {
    offer(new Inbox(_ -> {}, budget), Empty.getDefaultInstance(), 200_000);

    offer(newInbox(), Empty.getDefaultInstance(), 100);
    offer(newInbox(), MEBIBYTE, 100);

    assertThat(deliverAll()).isEqualTo(101);
  }

  @Test
  void fullInboxesAreClosed_theirRoomIsFreeAgain() {
    for (Inbox retired : List.of(newInbox(), newInbox())) {
      offer(retired, MEBIBYTE, 100);
      retired.close();
      offer(retired, MEBIBYTE, 100);
    }

    offer(newInbox(), MEBIBYTE, 40);

    assertThat(deliverAll()).isEqualTo(40);
  }

  private Inbox newInbox() {
    return new Inbox(tasks::add, budget);
  }

  private void offer(Inbox inbox, Message message, int count) {
    for (int i = 0; i < count; i++) {
      inbox.offer(message, () -> deliveredCount++);
    }
  }

  private int deliverAll() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    return deliveredCount;
  }
}
