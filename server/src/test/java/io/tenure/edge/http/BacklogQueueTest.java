package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whose turn it is among connections that have a backlog. */
class BacklogQueueTest {
  private final BacklogQueue queue = new BacklogQueue();
  private final List<String> turns = new ArrayList<>();
  private final List<EmbeddedChannel> channels = new ArrayList<>();

  @Test
  void aHundredHaveLongBacklogs_oneWithAShortBacklogGetsEveryOtherTurn() {
    for (int i = 0; i < 100; i++) {
      receive("long", 50);
    }
    serveUntil(2000);

    receive("short", 5);
    serveUntil(2020);

    assertThat(turns).filteredOn("short"::equals).hasSize(5);
    serveUntil(5005);
    assertThat(turns).hasSize(5005);
  }

  /** The first channel's loop is the one that serves the queue. */
  private void serveUntil(int count) {
    for (int slice = 0; slice < 10_000 && turns.size() < count; slice++) {
      channels.getFirst().runScheduledPendingTasks();
    }
  }

  /** Each request takes a millisecond, so a turn has time for one. */
  private void receive(String name, int requests) {
    var throttle = new ReadThrottle(queue);
    var decoder =
        new ChannelInboundHandlerAdapter() {
          private int left = requests;

          @Override
          public void channelRead(ChannelHandlerContext context, Object bytes) {
            for (; left > 0 && throttle.mayDecode(/* beginsRequest= */ true); left--) {
              turns.add(name);
              channels.forEach(channel -> channel.advanceTimeBy(1, MILLISECONDS));
            }
          }
        };
    var channel = new EmbeddedChannel(throttle, decoder);
    channel.freezeTime();
    channels.add(channel);
    channel.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
  }
}
