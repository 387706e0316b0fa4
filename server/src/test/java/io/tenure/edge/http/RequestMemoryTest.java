package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpObjectDecoder;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** What a client of HTTP/1.1 can make a node hold is counted, at its real size. */
class RequestMemoryTest {
  private static final int BUDGET_BYTES = 1 << 20;
  private static final String TINY = "A / HTTP/1.1\r\n\r\n";
  private static final String ADD =
      "POST /v1/objects/counter/c/add HTTP/1.1\r\nContent-Length: 8\r\n\r\n{\"by\":1}";

  private final OneNode node = new OneNode();
  private final RawClient client = new RawClient(node, BUDGET_BYTES);

  @Test
  void requestsAreSentAheadAndTheSendingSideIsClosed_theyAreCountedAndAllAnswered() {
    String ahead = TINY.repeat(500);
    client.sendOnly(ADD + ahead + ADD);
    client.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

    assertThat(client.countedBytes()).isGreaterThan(ahead.length());

    String answers = client.hear();
    assertThat(count("HTTP/1.1 404", answers)).isEqualTo(500);
    assertThat(answers).endsWith("\r\n\r\n2");
    assertThat(client.channel.isOpen()).isFalse();
    assertThat(client.countedBytes()).isZero();
  }

  @Test
  void moreIsSentAheadThanTheBudgetAllows_theConnectionIsClosed() {
    client.sendOnly(ADD);
    for (int i = 0; i < 20 && client.channel.isOpen(); i++) {
      client.sendOnly(TINY.repeat(4096));
    }

    assertThat(client.channel.isOpen()).isFalse();
    client.wire.hangUp();
  }

  @Test
  void oneReadBringsThousandsOfRequests_theLoopTurnsToOthersBeforeItHasServedThem() {
    client.sendOnly(TINY.repeat(4000));

    assertThat(client.channel.outboundMessages()).hasSizeBetween(1, 1000);
    assertThat(count("HTTP/1.1 404", client.hear())).isEqualTo(4000);
  }

  @Test
  void eachRequestTakesLongToRefuse_theLoopTurnsToOthersAfterOne() {
    client
        .channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                client.channel.advanceTimeBy(5, MILLISECONDS);
                context.flush();
              }
            });

    client.sendOnly(TINY.repeat(50));

    assertThat(client.channel.outboundMessages()).hasSize(1);
  }

  @Test
  void aRequestHasThousandsOfTinyHeaders_theirRecordsAreCountedAndItIsRefused() {
    client.send("GET / HTTP/1.1\r\n" + "a:\r\n".repeat(200));
    assertThat(client.countedBytes()).isGreaterThan(200 * 100);

    assertThat(client.send("a:\r\n".repeat(15_000))).startsWith("HTTP/1.1 400");
  }

  @Test
  void aBodyComesInChunksOfOneByte_theyDoNotKeepTheBuffersThatTheyWereReadIn() {
    client.send("POST /healthz HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");

    ByteBuf read = client.sendOnly("1;x=" + "x".repeat(30_000) + "\r\nb\r\n");

    assertThat(read.refCnt()).isZero();
    assertThat(client.send("0\r\n\r\n")).startsWith("HTTP/1.1 200");
  }

  @Test
  void anUploadFindsNoRoomWhileItWaitsForItsNextTurn_itIsRefusedAndNotCutOff() {
    var uploader = new RawClient(node, 100_000);
    String head = "POST /healthz HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n";

    assertThat(uploader.send(head + "x".repeat(900_000))).startsWith("HTTP/1.1 429");
  }

  @Test
  void oneByteFollowsALargeRequest_theBufferThatItKeepsIsCounted() {
    client.send(
        "POST /healthz HTTP/1.1\r\nContent-Length: 60000\r\n\r\n" + "x".repeat(60_000) + "G");

    assertThat(client.countedBytes()).isGreaterThan(60_000);
  }

  @Test
  void aRequestHadALongLine_theIdleConnectionKeepsNoRoomForIt() throws IllegalAccessException {
    client.send("GET /healthz?" + "x".repeat(60_000) + " HTTP/1.1\r\n\r\n");

    assertThat(bufferBytesIn(client.channel.pipeline().get(ByteToMessageDecoder.class)))
        .isBetween(1, 4 << 10);
    assertThat(count("HTTP/1.1 200", client.send(ADD))).isEqualTo(2);
  }

  @Test
  void aCallNamesAHugeRegion_itIsRefusedInsteadOfKept() {
    node.heldReplies = new ArrayList<>();

    client.sendOnly(ADD.replaceFirst("\r\n", "\r\nTenure-Home: " + "x".repeat(30_000) + "\r\n"));

    assertThat(client.channel.outboundMessages()).hasSize(1);
    assertThat(client.hear()).startsWith("HTTP/1.1 400");
  }

  /** Netty does not show a parser's buffers. */
  private static int bufferBytesIn(Object decoder) throws IllegalAccessException {
    int bytes = 0;
    for (Class<?> type = decoder.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        field.setAccessible(true);
        switch (field.get(decoder)) {
          case ByteBuf buffer -> bytes += buffer.capacity();
          case HttpObjectDecoder parser -> bytes += bufferBytesIn(parser);
          case null, default -> {}
        }
      }
    }
    return bytes;
  }

  static long count(String part, String text) {
    return Pattern.compile(part, Pattern.LITERAL).matcher(text).results().count();
  }
}
