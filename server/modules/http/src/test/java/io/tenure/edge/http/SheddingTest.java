package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.edge.metering.Holding;
import io.tenure.edge.metering.Holdings;
import io.tenure.flow.ByteBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Closing a connection runs callbacks, and those may ask for room again. */
class SheddingTest {
  private long nowNanos;
  private final Holdings holdings =
      new Holdings(new ByteBudget(0, 100_000, 1 << 30), () -> nowNanos);
  private int depth;
  private int deepest;

  @Test
  void eachStalledConnectionAsksForRoomAsItCloses_theyAreShedOneAfterTheOther() {
    List<EmbeddedChannel> stalled = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      var holding = new Holding(holdings);
      var channel = new EmbeddedChannel(holding);
      channel.closeFuture().addListener(_ -> askForRoom());
      holding.addUnsent(1000);
      holding.report();
      stalled.add(channel);
    }
    nowNanos += SECONDS.toNanos(3);

    assertThat(holdings.makeRoomFor(0)).isTrue();

    assertThat(deepest).isOne();
    assertThat(stalled.stream().filter(EmbeddedChannel::isOpen)).hasSize(100);
  }

  private void askForRoom() {
    deepest = Math.max(deepest, ++depth);
    holdings.makeRoomFor(0);
    depth--;
  }
}
