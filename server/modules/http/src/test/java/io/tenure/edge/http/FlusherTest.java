package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.metering.Holding;
import io.tenure.edge.metering.Holdings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlusherTest {
  private static final int ROOM = 1000;
  private static final int BYSTANDER = -1;

  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final Flusher flusher = new Flusher(loop.eventLoop());
  private final Holdings holdings = new Holdings(Budgets.ofHeap().connections(), () -> 0);
  private final List<Integer> written = new ArrayList<>();

  @Test
  void whileABigRoomIsFlushed_anotherSocketDoesNotWaitForAllOfIt() {
    loop.freezeTime();
    for (int i = 0; i < ROOM; i++) {
      writerOf(i).write(Frames.hello(0, 0, ""));
    }
    loop.eventLoop().execute(() -> writerOf(BYSTANDER).write(Frames.hello(0, 0, "")));

    for (int pass = 0; pass < ROOM; pass++) {
      loop.runPendingTasks();
    }

    assertThat(written).hasSize(ROOM + 1).doesNotHaveDuplicates();
    assertThat(written.indexOf(BYSTANDER)).isBetween(1, ROOM / 4);
    assertThat(holdings.bytes()).isZero();
  }

  @Test
  void afterTheLoopWasLongBusyElsewhere_oneTurnFlushesEverySocket() {
    loop.freezeTime();
    for (int i = 0; i < ROOM; i++) {
      writerOf(i).write(Frames.hello(0, 0, ""));
    }
    loop.advanceTimeBy(1, SECONDS);
    loop.eventLoop().execute(() -> written.add(BYSTANDER));

    loop.runPendingTasks();

    assertThat(written.indexOf(BYSTANDER)).isEqualTo(ROOM);
  }

  @Test
  void answerIsWrittenInTheSamePassAsABigRoomsEvent_itPassesThatRoom() {
    loop.freezeTime();
    for (int i = 0; i < ROOM; i++) {
      writerOf(i).write(Frames.hello(0, 0, ""));
    }
    SocketWriter caller = writerOf(BYSTANDER);
    caller.writeAnySize(Frames.pong());
    caller.hurry();

    for (int pass = 0; pass < ROOM; pass++) {
      loop.runPendingTasks();
    }

    assertThat(written).hasSize(ROOM + 1).doesNotHaveDuplicates().startsWith(BYSTANDER);
  }

  private SocketWriter writerOf(int socket) {
    var recorder =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void write(ChannelHandlerContext context, Object frames, ChannelPromise promise) {
            written.add(socket);
            ((ByteBuf) frames).release();
            promise.setSuccess();
          }
        };
    var holding = new Holding(holdings);
    var channel = new EmbeddedChannel(recorder, holding, new ChannelInboundHandlerAdapter());
    return new SocketWriter(channel.pipeline().lastContext(), flusher, holding, () -> {});
  }
}
