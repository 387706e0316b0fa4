package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that are small, but dear to parse, are refused before that work is done. */
class CostlyRequestsTest {
  private static final String ADD = "POST /v1/objects/counter/c/add HTTP/1.1\r\n";
  private static final String CHUNKED = "Transfer-Encoding: chunked\r\n\r\n";
  private static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
  private static final String UNKNOWN_FRAME = RawClient.bytes(0, 0, 0, 77, 0, 0, 0, 0, 0);

  private final RawClient client = new RawClient(new OneNode(), 1 << 20);

  /** The bar marks the end of a read. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "A: b\r\n c\r\nContent-Length: 8\r\n\r\n{\"by\":1}",
        "A: b\r\n|\tc\r\nContent-Length: 8\r\n\r\n{\"by\":1}",
        "A: b\r|\n| |c\r\nContent-Length: 8\r\n\r\n{\"by\":1}",
        CHUNKED + "8\r\n{\"by\":1}\r\n0\r\nA: b\r\n c\r\n\r\n",
        CHUNKED + "8\r\n{\"by\":1}\r\n0\r\nA: b\r\n| c\r\n\r\n"
      })
  void aHeaderOrATrailerIsFolded_theRequestIsRefused(String rest) {
    assertThat(sendInReads(ADD + rest)).startsWith("HTTP/1.1 400").contains("folded");
    assertThat(RequestMemoryTest.count("HTTP/1.1 ", client.hear())).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: 9\r\n\r\n {\"by\":1}",
        "Content-Length: 9\r\n|\r\n| {\"by\":1}",
        "A: b\r\n|Content-Length:| 8\r\n\r\n{\"by\":1}",
        CHUNKED + "9\r\n| {\"by\":1}\r\n0\r\nA: b\r\n|\r\n"
      })
  void aBlankComesElsewhere_theRequestIsServed(String rest) {
    sendInReads(ADD + rest + "|" + ADD + rest);

    assertThat(RequestMemoryTest.count("HTTP/1.1 200", client.hear())).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {256, 257})
  void aQueryHasManyParameters_beyondTheLimitItIsRefused(int count) {
    String query = IntStream.range(0, count).mapToObj(i -> "p" + i).collect(joining("&"));

    assertThat(client.openSocket("/v1/objects/chat/news?" + query, ""))
        .startsWith(count == 256 ? "HTTP/1.1 101" : "HTTP/1.1 400");
  }

  @Test
  void aFrameHasTooManySettings_theConnectionIsClosed() {
    client.send(PREFACE + settings(64));
    assertThat(client.channel.isOpen()).isTrue();

    client.send(settings(65) + settings(1));

    assertThat(client.channel.isOpen()).isFalse();
    client.wire.hangUp();
  }

  @Test
  void framesThatOpenNoStreamAreDear_theLoopTurnsToOthersAfterAFew() {
    client.send(PREFACE + settings(0));
    AtomicInteger steps = slowDownAfter(Http2FrameSplitter.class);
    client.stopReading();

    client.sendOnly(UNKNOWN_FRAME.repeat(60));

    assertThat(steps).hasValueBetween(1, 12);
    client.hear();
    assertThat(steps).hasValue(60);
  }

  @Test
  void theChunksOfOneRequestAreDear_theLoopTurnsToOthersAfterAFew() {
    client.send(ADD + CHUNKED);
    AtomicInteger steps = slowDownAfter(RequestDecoder.class);

    client.sendOnly("1;a=b\r\n \r\n".repeat(30) + "8\r\n{\"by\":1}\r\n0\r\n\r\n");

    assertThat(steps).hasValueBetween(1, 12);
    assertThat(client.hear()).startsWith("HTTP/1.1 200");
  }

  @Test
  void chunksHaveThousandsOfExtensions_theLoopTurnsToOthersAfterOne() {
    client.send(ADD + CHUNKED);
    AtomicInteger steps = slowDownAfter(RequestDecoder.class);

    client.sendOnly(("4" + ";a=b".repeat(5000) + "\r\n    \r\n").repeat(5));

    assertThat(steps).hasValue(1);
    assertThat(client.send("8\r\n{\"by\":1}\r\n0\r\n\r\n")).startsWith("HTTP/1.1 200");
  }

  @Test
  void theStepsOfOneOrdinaryRequestAreSlow_itDoesNotQueue() {
    client.send("GET /healthz HTTP/1.1\r\n\r\n");
    slowDownAfter(RequestDecoder.class);

    client.sendOnly("GET /healthz HTTP/1.1\r\n" + CHUNKED + "2\r\n{}\r\n0\r\n\r\n");

    assertThat(client.channel.outboundMessages()).hasSize(1);
  }

  /** A loop reads all of its sockets before it runs the tasks that clean up the closed ones. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConnectionWithABacklogIsClosed_itsBufferIsFreedBeforeAnyTaskRuns(boolean isHttp2) {
    client.send(isHttp2 ? PREFACE + settings(0) : "GET /healthz HTTP/1.1\r\n\r\n");
    client.stopReading();
    ByteBuf read = client.sendOnly((isHttp2 ? UNKNOWN_FRAME : "A / HTTP/1.1\r\n\r\n").repeat(5000));
    assertThat(read.refCnt()).isPositive();

    assertThat(client.wire.bytesHeldOnClosing()).isLessThan(40_000);
  }

  @Test
  void aConnectionWithHalfABodyIsClosed_theBodyIsFreedBeforeAnyTaskRuns() {
    client.send(ADD + "Content-Length: 200000\r\n\r\n" + " ".repeat(100_000));

    assertThat(client.wire.bytesHeldOnClosing()).isZero();
  }

  /** Makes all that the decoder passes on take a millisecond, and counts it. */
  private AtomicInteger slowDownAfter(Class<? extends ChannelInboundHandlerAdapter> decoder) {
    var steps = new AtomicInteger();
    var slow =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object part) {
            steps.incrementAndGet();
            client.channel.advanceTimeBy(1, MILLISECONDS);
            context.fireChannelRead(part);
          }
        };
    var pipeline = client.channel.pipeline();
    pipeline.addAfter(pipeline.context(decoder).name(), null, slow);
    return steps;
  }

  private String sendInReads(String reads) {
    for (String read : reads.split("\\|", -1)) {
      client.sendOnly(read);
    }
    return client.hear();
  }

  private static String settings(int count) {
    return RawClient.bytes(0, (6 * count) >> 8, 6 * count, 4, 0, 0, 0, 0, 0)
        + IntStream.range(0, count)
            .mapToObj(i -> RawClient.bytes(1, i, 0, 0, 0, 1))
            .collect(joining());
  }
}
