package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DuplexChannel;
import io.tenure.edge.admission.Budgets;
import io.tenure.flow.ByteBudget;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An upload finds no room, and its client reads nothing before it has sent the rest. */
class LingeringCloseTest {
  private final OneNode node = new OneNode();
  private final EmbeddedChannel channel = new TwoWayChannel();

  @BeforeEach
  void beRefused() {
    channel.freezeTime();
    var tiny = new ByteBudget(0, 100_000, 100_000);
    var routes = node.routes(channel.eventLoop(), new Budgets(tiny, tiny, tiny, tiny, tiny));
    HttpServer.install(channel, routes);
    send("POST /healthz HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n" + "x".repeat(200_000));
    ByteBuf response = channel.readOutbound();
    assertThat(response.toString(ISO_8859_1)).startsWith("HTTP/1.1 429");
    response.release();
  }

  @Test
  void theRestTakesHalfAMinute_theConnectionIsNotResetUntilItHasCome() {
    pass(30, "x".repeat(20_000));
    assertThat(channel.isOpen()).isTrue();

    pass(6, "");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void theClientNeverStops_itIsClosedAfterAMinute() {
    pass(61, "x");

    assertThat(channel.isOpen()).isFalse();
  }

  private void pass(int seconds, String sentEachSecond) {
    for (int i = 0; i < seconds; i++) {
      send(sentEachSecond);
      channel.advanceTimeBy(1, SECONDS);
      channel.runPendingTasks();
    }
  }

  private void send(String text) {
    if (channel.isOpen() && !text.isEmpty()) {
      channel.writeInbound(Unpooled.copiedBuffer(text, ISO_8859_1));
    }
  }

  /** Its sides can be shut one at a time, to no effect. */
  private static final class TwoWayChannel extends EmbeddedChannel implements DuplexChannel {
    @Override
    public boolean isInputShutdown() {
      return false;
    }

    @Override
    public ChannelFuture shutdownInput() {
      return newSucceededFuture();
    }

    @Override
    public ChannelFuture shutdownInput(ChannelPromise promise) {
      return promise.setSuccess();
    }

    @Override
    public boolean isOutputShutdown() {
      return false;
    }

    @Override
    public ChannelFuture shutdownOutput() {
      return newSucceededFuture();
    }

    @Override
    public ChannelFuture shutdownOutput(ChannelPromise promise) {
      return promise.setSuccess();
    }

    @Override
    public boolean isShutdown() {
      return false;
    }

    @Override
    public ChannelFuture shutdown() {
      return newSucceededFuture();
    }

    @Override
    public ChannelFuture shutdown(ChannelPromise promise) {
      return promise.setSuccess();
    }
  }
}
