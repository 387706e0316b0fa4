package io.tenure.edge.yjs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.edge.metering.Holdings;
import io.tenure.flow.ByteBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class YjsLoadQueueTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final Holdings holdings = new Holdings(new ByteBudget(0, 1 << 20, 1 << 20), () -> 0);
  private final YjsLoadQueue queue = new YjsLoadQueue(channel.eventLoop(), holdings);
  private final List<Integer> started = new ArrayList<>();

  @BeforeEach
  void freezeTime() {
    channel.freezeTime();
  }

  @Test
  void aCrowdAsks_twoLoadAtATimeAndThoseThatLeftArePassedOver() {
    List<Runnable> loads = List.of(add(0), add(1), add(2), add(3), add(4));
    pass(100);
    assertThat(started).containsExactly(0, 1);

    queue.remove(loads.get(2));
    queue.remove(loads.get(0));
    pass(100);

    assertThat(started).containsExactly(0, 1, 3);
  }

  @Test
  void othersHoldHalfOfTheMemory_aLoadWaitsButNotForEver() {
    holdings.hold(() -> {}, 600_000);

    add(0);
    pass(4_000);
    assertThat(started).isEmpty();
    pass(2_000);

    assertThat(started).containsExactly(0);
  }

  @Test
  void aClientHasStoppedReading_itMakesRoomForTheNext() {
    var deaf =
        new Holdings.Holder() {
          @Override
          public void shed() {
            holdings.release(this);
          }
        };
    holdings.hold(deaf, 600_000);
    queue.hasRead(deaf, "document");

    add(0);
    pass(2_500);

    assertThat(started).containsExactly(0);
    assertThat(holdings.bytes()).isZero();
  }

  @Test
  void slowReadersOfOneDocumentHoldTheMemory_onlyItsOwnLoadsWait() {
    Holdings.Holder slow = () -> {};
    holdings.hold(slow, 600_000);
    queue.hasRead(slow, "document");

    add(0);
    queue.add(() -> started.add(1), "another");
    pass(200);

    assertThat(started).containsExactly(1);
  }

  private Runnable add(int number) {
    Runnable load = () -> started.add(number);
    queue.add(load, "document");
    return load;
  }

  private void pass(int millis) {
    for (int step = 0; step < millis; step += 10) {
      channel.advanceTimeBy(10, MILLISECONDS);
      channel.runPendingTasks();
    }
  }
}
