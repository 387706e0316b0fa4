package io.tenure.edge.http;

import static io.tenure.edge.http.Http2Frames.CANCEL;
import static io.tenure.edge.http.Http2Frames.CONTINUATION;
import static io.tenure.edge.http.Http2Frames.DATA;
import static io.tenure.edge.http.Http2Frames.END_HEADERS;
import static io.tenure.edge.http.Http2Frames.END_STREAM;
import static io.tenure.edge.http.Http2Frames.GOAWAY;
import static io.tenure.edge.http.Http2Frames.HEADERS;
import static io.tenure.edge.http.Http2Frames.INTERNAL_ERROR;
import static io.tenure.edge.http.Http2Frames.NO_WINDOW;
import static io.tenure.edge.http.Http2Frames.PING;
import static io.tenure.edge.http.Http2Frames.PREFACE;
import static io.tenure.edge.http.Http2Frames.REFUSED;
import static io.tenure.edge.http.Http2Frames.RESET;
import static io.tenure.edge.http.Http2Frames.SETTINGS;
import static io.tenure.edge.http.Http2Frames.UNKNOWN;
import static io.tenure.edge.http.Http2Frames.WINDOW_UPDATE;
import static io.tenure.edge.http.Http2Frames.add;
import static io.tenure.edge.http.Http2Frames.frame;
import static io.tenure.edge.http.Http2Frames.head;
import static io.tenure.edge.http.Http2Frames.heardBy;
import static io.tenure.edge.http.RawClient.bytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.edge.http.Http2Frames.Frame;
import io.tenure.edge.metering.ReadThrottle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class Http2ConnectionTest {
  private final OneNode node = new OneNode();
  private RawClient client;

  @Test
  void noAnswerCanLeave_eachStreamIsCountedAndThoseBeyondTheBudgetAreRefused() {
    connect(400_000, NO_WINDOW);

    for (int stream = 1; stream < 512; stream += 2) {
      client.sendOnly(frame(HEADERS, END_HEADERS | END_STREAM, stream, head("GET", "/")));
    }

    assertThat(heard(HEADERS)).hasSizeBetween(50, 100);
    assertThat(heard(RESET)).hasSizeGreaterThan(150).allMatch(it -> it.payload().equals(REFUSED));
  }

  @Test
  void manyConnectionsLeaveTheirAnswersUnread_oneThatReadsDoesNotWaitForAllOfThem() {
    connect(100 << 20, "");
    client.send(frame(WINDOW_UPDATE, 0, 0, bytes(1, 0, 0, 0)));
    List<RawClient> writers = new ArrayList<>();
    List<RawClient> all = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      all.add(connectStranger());
    }
    all.add(client);
    // The queue is served on the loop of the first to join it, so it now waits for this test.
    var first = new ReadThrottle(client.routes.holdings.backlogs);
    var loop = new EmbeddedChannel(first);
    loop.freezeTime();
    client.routes.holdings.backlogs.add(first, loop.eventLoop());
    all.forEach(each -> each.sendOnly(requests(1, 256)));
    for (RawClient each : all) {
      each.channel
          .pipeline()
          .addFirst(
              new ChannelOutboundHandlerAdapter() {
                @Override
                public void flush(ChannelHandlerContext context) {
                  writers.add(each);
                  context.flush();
                }
              });
    }

    loop.runPendingTasks();

    assertThat(writers.subList(0, writers.lastIndexOf(client)).stream().distinct())
        .hasSizeLessThan(10);
    assertThat(heard(DATA)).hasSize(256);
  }

  @Test
  void manyConnectionsPipelineRequests_oneOfHttp2DoesNotWaitForAllOfThem() {
    connect(100 << 20, "");
    client.send(frame(WINDOW_UPDATE, 0, 0, bytes(1, 0, 0, 0)));
    EmbeddedChannel loop = loopOfTheBacklogs();
    List<RawClient> turns = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      var stranger = new RawClient(client);
      stranger.sendOnly("GET /healthz HTTP/1.1\r\n\r\n".repeat(400));
      afterEachRead(stranger, ReadThrottle.class, () -> turns.add(stranger));
    }
    client.sendOnly(requests(1, 256));
    afterEachRead(client, ReadThrottle.class, () -> turns.add(client));

    loop.runPendingTasks();

    assertThat(turns.lastIndexOf(client)).isBetween(1, 10);
    assertThat(heard(DATA)).hasSize(256);
  }

  /** At most ten turns are wanted, as behind connections of HTTP/1.1. */
  @Test
  void manyConnectionsOfHttp2Flood_anotherDoesNotWaitForAllOfThem_expectedToFail() {
    connect(100 << 20, "");
    client.send(frame(WINDOW_UPDATE, 0, 0, bytes(1, 0, 0, 0)));
    List<RawClient> strangers = Stream.generate(() -> new RawClient(client)).limit(50).toList();
    for (RawClient stranger : strangers) {
      stranger.send(PREFACE + frame(SETTINGS, 0, 0, ""));
      stranger.send(frame(WINDOW_UPDATE, 0, 0, bytes(1, 0, 0, 0)));
    }
    EmbeddedChannel loop = loopOfTheBacklogs();
    List<RawClient> turns = new ArrayList<>();
    for (RawClient stranger : strangers) {
      stranger.sendOnly(requests(1, 256));
      afterEachRead(stranger, ReadThrottle.class, () -> turns.add(stranger));
    }
    client.sendOnly(requests(1, 256));
    afterEachRead(client, ReadThrottle.class, () -> turns.add(client));

    loop.runPendingTasks();

    assertThat(turns.indexOf(client)).isEqualTo(50);
  }

  @Test
  void eachPassOfTheLoopTakesSeconds_aConnectionsBacklogStillGetsItsShare() {
    connect(100 << 20, "");
    EmbeddedChannel loop = loopOfTheBacklogs();
    List<String> steps = new ArrayList<>();
    afterEachRead(
        client,
        Http2FrameSplitter.class,
        () -> {
          steps.add("request");
          client.channel.advanceTimeBy(10, MILLISECONDS);
          loop.advanceTimeBy(10, MILLISECONDS);
        });
    client.sendOnly(requests(1, 36));
    loop.advanceTimeBy(2, SECONDS);
    loop.eventLoop().schedule(() -> steps.add("next pass"), 0, SECONDS);

    loop.runPendingTasks();

    assertThat(steps.indexOf("next pass")).isEqualTo(36);
  }

  /** The queue is served on the loop of the first to join it, so it now waits for the test. */
  private EmbeddedChannel loopOfTheBacklogs() {
    var first = new ReadThrottle(client.routes.holdings.backlogs);
    var loop = new EmbeddedChannel(first);
    loop.freezeTime();
    client.routes.holdings.backlogs.add(first, loop.eventLoop());
    return loop;
  }

  private static void afterEachRead(
      RawClient connection, Class<? extends ChannelInboundHandlerAdapter> handler, Runnable task) {
    var watcher =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object read) {
            task.run();
            context.fireChannelRead(read);
          }
        };
    var pipeline = connection.channel.pipeline();
    pipeline.addAfter(pipeline.context(handler).name(), null, watcher);
  }

  @Test
  void unreadAnswersHaveFilledTheBudget_theirRoomGoesToAConnectionThatReads() {
    connect(400_000, "");
    RawClient stranger = connectStranger();
    IntStream.range(0, 100).forEach(i -> stranger.sendOnly(requests(1 + 2 * i, 1)));
    client.channel.advanceTimeBy(3, SECONDS);
    IntStream.range(100, 200).forEach(i -> stranger.send(requests(1 + 2 * i, 1)));

    client.send(add(1) + add(3) + add(5));

    assertThat(heard(DATA)).extracting(Frame::payload).containsExactly("1", "2", "3");
  }

  @Test
  void onePassAnswersSeveralStreams_theyLeaveInOneWrite() {
    connect(100 << 20, "");
    client.send(add(1));
    client.sendOnly(add(3) + add(5) + add(7));
    client.wire.settle();
    List<Integer> bytesInEachFlush = new ArrayList<>(List.of(0));
    client
        .channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(ChannelHandlerContext context, Object bytes, ChannelPromise done) {
                int length = ((ByteBuf) bytes).readableBytes();
                bytesInEachFlush.add(bytesInEachFlush.removeLast() + length);
                context.write(bytes, done);
              }

              @Override
              public void flush(ChannelHandlerContext context) {
                bytesInEachFlush.add(0);
                context.flush();
              }
            });

    assertThat(heard(DATA))
        .containsExactlyInAnyOrder(
            new Frame(DATA, 1, "1"),
            new Frame(DATA, 3, "2"),
            new Frame(DATA, 5, "3"),
            new Frame(DATA, 7, "4"));
    assertThat(bytesInEachFlush).filteredOn(bytes -> bytes > 0).hasSize(1);
  }

  @Test
  void theNodeHasNoRoom_aConnectionStillGetsOneRequestAtATime() {
    connect(400_000, "");
    client.routes.holdings.hold(() -> {}, 400_000);
    client.routes.holdings.hold(() -> {}, 8000);

    client.send(add(1));
    client.send(add(3));

    assertThat(heard(DATA)).extracting(Frame::payload).containsExactly("1", "2");
  }

  @Test
  void streamsAreCancelledAtOnce_theyAreCountedUntilTheLoopHasTakenThemApart() {
    connect(400_000, "");
    var countedBytes = new AtomicLong();

    var frames = new StringBuilder();
    for (int stream = 1; stream < 40; stream += 2) {
      frames.append(add(stream)).append(frame(RESET, 0, stream, CANCEL));
    }
    var measurer =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object bytes) {
            context.fireChannelRead(bytes);
            countedBytes.set(client.countedBytes());
          }
        };
    client.channel.pipeline().addFirst(measurer);

    client.wire.send(frames.toString().getBytes(ISO_8859_1));
    client.hear();

    assertThat(countedBytes).hasValueGreaterThan(20 * 4000);
    assertThat(client.countedBytes()).isZero();
  }

  @Test
  void aStreamIsShedWhileItsAnswerCannotLeave_itIsResetSoThatTheAnswerIsDropped() {
    connect(20_000, NO_WINDOW);
    client.routes.holdings.hold(() -> {}, 8000);
    client.routes.holdings.hold(() -> {}, 8000);

    // The refusal of this request repeats its long parameter.
    String name = "x".repeat(7900);
    String path = "/v1/objects/counter/c/get?" + name + "&" + name;
    int rest = path.length() - 127;
    String head = bytes(0x82, 0x86, 1, 1, 'x', 4, 127, rest | 0x80, rest >> 7) + path;
    client.send(frame(HEADERS, END_HEADERS | END_STREAM, 1, head));

    assertThat(heard(RESET)).containsExactly(new Frame(RESET, 1, INTERNAL_ERROR));
  }

  @Test
  void aClientPingsAndDoesNotRead_itIsClosedWhenTheRepliesFillTheBudget() {
    connect(400_000, "");
    client.stopReading();

    client.send(frame(PING, 0, 0, "12345678").repeat(3000));

    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void aBlockOfHeadersIsNeverEnded_itIsCounted() {
    connect(400_000, "");

    client.send(frame(HEADERS, 0, 1, "x".repeat(16_000)));
    client.send(frame(CONTINUATION, 0, 1, "x".repeat(16_000)).repeat(4));

    assertThat(client.countedBytes()).isGreaterThanOrEqualTo(80_000);
  }

  @Test
  void dataOfOneByteComesAmongIgnoredFrames_itDoesNotKeepTheBufferThatItWasReadIn() {
    connect(400_000, "");
    client.send(frame(HEADERS, END_HEADERS, 1, head("POST", "/healthz")));

    ByteBuf read = client.sendOnly(frame(DATA, 0, 1, "x") + frame(UNKNOWN, 0, 0, "x".repeat(9000)));

    assertThat(read.refCnt()).isZero();
  }

  @Test
  void theEdgeStopsWhileACallIsOut_thatIsAnsweredAndALateOneIsRefused() {
    connect(400_000, "");
    client.sendOnly(add(1));

    ring(1);
    client.sendOnly(add(3));
    ring(10);
    client.send(add(5));

    assertThat(heard(GOAWAY)).hasSize(1);
    assertThat(heard(DATA)).containsExactly(new Frame(DATA, 1, "1"), new Frame(DATA, 3, "2"));
    assertThat(heard(RESET)).first().isEqualTo(new Frame(RESET, 5, REFUSED));
    ring(2);
    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void thousandsOfCallsAreCancelled_onlySoManyRunAndTheOtherCallsAreAnswered() {
    connect(4 << 20, "");
    client.sendOnly(add(1));

    for (int stream = 3; stream < 4000; stream += 2) {
      client.sendOnly(add(stream) + frame(RESET, 0, stream, CANCEL));
      client.wire.settle();
    }
    client.hear();
    client.send(add(4001));

    assertThat(heard(DATA))
        .containsExactly(new Frame(DATA, 1, "1"), new Frame(DATA, 4001, "" + (1 + 1024 + 1)));
    assertThat(heard(GOAWAY)).isEmpty();
    assertThat(client.countedBytes()).isZero();
  }

  private void ring(int bells) {
    for (int i = 0; i < bells; i++) {
      client.channel.pipeline().fireUserEventTriggered(new ConnectionDrainer.Bell());
      client.wire.settle();
    }
  }

  private void connect(long budgetBytes, String settings) {
    client = new RawClient(node, budgetBytes);
    client.send(PREFACE + frame(SETTINGS, 0, 0, settings));
  }

  private RawClient connectStranger() {
    var stranger = new RawClient(client);
    stranger.send(PREFACE + frame(SETTINGS, 0, 0, NO_WINDOW));
    return stranger;
  }

  /** The node answers these by itself, at once. */
  private static String requests(int firstStream, int count) {
    var frames = new StringBuilder();
    for (int i = 0; i < count; i++) {
      frames.append(
          frame(HEADERS, END_HEADERS | END_STREAM, firstStream + 2 * i, head("GET", "/")));
    }
    return frames.toString();
  }

  private List<Frame> heard(int type) {
    return heardBy(client, type);
  }
}
