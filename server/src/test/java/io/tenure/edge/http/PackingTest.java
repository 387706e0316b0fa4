package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Binary frames and compression, on sockets to a {@link Depot}. */
class PackingTest {
  private static final String DEFLATE =
      "Sec-WebSocket-Extensions: permessage-deflate; client_max_window_bits\r\n";
  private static final String BINARY = "Sec-WebSocket-Protocol: tenure.binary\r\n";
  private static final String SKIP =
      "{\"t\":\"call\",\"id\":\"a,b\",\"method\":\"skip\",\"args\":{\"first\":1},\"body\":\"data\"}\n";

  private record Frame(int firstByte, int sentBytes, String content) {}

  private final OneNode node = new OneNode();
  private final List<RawClient> clients = new ArrayList<>();

  @AfterEach
  void hangUp() {
    clients.forEach(it -> it.wire.hangUp());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 600, 70_000, (1 << 20) - 1})
  void callHasBytes_eachSocketGetsThemAsItAsked(int size) throws Exception {
    byte[] random = new byte[size];
    new Random(size).nextBytes(random);
    String bytes = new String(random, ISO_8859_1);
    RawClient textual = open("");
    RawClient binary = open(BINARY + DEFLATE);

    binary.send(RawClient.frame(0x82, SKIP + "\n" + bytes));

    assertThat(framesOf(binary))
        .allMatch(it -> it.firstByte == 0x82 && it.content.endsWith(bytes))
        .map(it -> it.content.substring(0, it.content.length() - size))
        .containsExactlyInAnyOrder(
            "{\"t\":\"event\",\"seq\":1}\n",
            "{\"t\":\"message\"}\n",
            "{\"t\":\"result\",\"id\":\"a,b\"}\n");
    String event =
        "{\"t\":\"event\",\"seq\":1,\"data\":\""
            + Base64.getEncoder().encodeToString(random)
            + "\"}";
    assertThat(framesOf(textual).equals(List.of(new Frame(0x81, event.length(), event)))).isTrue();
  }

  @Test
  void binaryFrameIsMalformedOrTooLarge_itIsRefused_andTheSocketGoesOn() throws Exception {
    RawClient client = open(BINARY);

    for (String frame :
        List.of("", "\1\2", "{\"t\":\"ping\"}\n", SKIP + "x".repeat((1 << 20) + 1))) {
      client.send(RawClient.frame(0x82, frame));
    }
    client.send(RawClient.frame(0x81, say("on")));

    assertThat(framesOf(client).toString())
        .containsSubsequence(
            "is a line like",
            "is a line like",
            "is a line like",
            "too_large",
            "\"seq\":1,\"data\":\"on\"");
  }

  @ParameterizedTest
  @CsvSource({"100, 0x81", "600, 0xc1", "400000, 0xc1"})
  void clientCompresses_largerValuesComeBackCompressed_andOthersGetThemPlain(
      int size, int firstByte) throws Exception {
    String text = new Random(1).ints(size, 0, 10).mapToObj(Integer::toString).collect(joining());
    RawClient plain = open("");
    RawClient client = open(DEFLATE);
    String call = compress(say(text));

    client.send(
        RawClient.frame(0x41, call.substring(0, 9)) + RawClient.frame(0x80, call.substring(9)));

    String event = "{\"t\":\"event\",\"seq\":1,\"data\":\"" + text + "\"}";
    assertThat(framesOf(plain)).containsExactly(new Frame(0x81, event.length(), event));
    assertThat(framesOf(client))
        .allMatch(
            it -> it.firstByte == firstByte && (firstByte == 0x81 || it.sentBytes < size * 0.7))
        .map(Frame::content)
        .containsExactlyInAnyOrder(event, "{\"t\":\"result\",\"id\":1,\"value\":\"" + text + "\"}");
  }

  @Test
  void manyMembersGetTheSameEvents_eachIsCompressedOnce() {
    List<ByteString> events =
        IntStream.range(0, 4000)
            .mapToObj(i -> ByteString.copyFromUtf8("1".repeat(600 + i)))
            .toList();
    List<PackedValue> first =
        events.stream().map(it -> PackedValue.of(it, new Packing(true, true))).toList();

    assertThat(events).map(it -> PackedValue.of(it, new Packing(true, true))).isEqualTo(first);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "permessage-deflate | client_no_context_takeover",
        "x, permessage-deflate; server_max_window_bits=9, permessage-deflate | client_no_context_takeover",
        "permessage-deflate;server_max_window_bits=\"15\" | server_max_window_bits=15",
        "permessage-deflate; server_max_window_bits=10 |",
        "permessage-deflate; unknown |",
        ";,; |"
      })
  void clientMakesOffers_onlyOneThatCanBeKeptIsAccepted(String offers, String ending) {
    var headers = new DefaultHttpHeaders().add("Sec-WebSocket-Extensions", offers);

    assertThat(Deflate.agreementWith(headers).map(it -> it.replaceAll(".*; ", "")).orElse(null))
        .isEqualTo(ending);
  }

  @Test
  void messageInflatesTooFarOrIsCorrupt_itsSocketIsClosed_andOthersAreServed() throws Exception {
    assertThat(closeCodeAfter(DEFLATE, RawClient.frame(0xc1, compress(" ".repeat(5 << 20)))))
        .isEqualTo(1009);
    assertThat(closeCodeAfter(DEFLATE, RawClient.frame(0xc1, RawClient.bytes(0xff, 0xff))))
        .isEqualTo(1007);
    assertThat(closeCodeAfter(DEFLATE, RawClient.frame(0xa1, say("x")))).isEqualTo(1002);
    assertThat(closeCodeAfter(DEFLATE, RawClient.frame(0xc9, ""))).isEqualTo(1002);
    assertThat(closeCodeAfter("", RawClient.frame(0xc1, compress(say("x"))))).isEqualTo(1002);

    assertThat(open(DEFLATE).send(RawClient.frame(0xc1, compress(say("well")))))
        .contains("\"seq\":1,\"data\":\"well\"");
  }

  private int closeCodeAfter(String headers, String frame) throws Exception {
    RawClient client = open(headers);
    client.send(frame);
    Frame close = framesOf(client).getLast();
    assertThat(close.firstByte).isEqualTo(0x88);
    return close.content.charAt(0) << 8 | close.content.charAt(1);
  }

  private static String say(String text) {
    return "{\"t\":\"call\",\"id\":1,\"method\":\"say\",\"args\":{\"text\":\"" + text + "\"}}";
  }

  private RawClient open(String headers) {
    node.loop.runFor(1100);
    var client = new RawClient(node, 64 << 20);
    clients.add(client);
    assertThat(client.openSocket("/v1/objects/depot/x", headers)).contains("hello");
    return client;
  }

  private static String compress(String text) {
    return new String(Deflate.ofThisThread().compress(text.getBytes(ISO_8859_1)), ISO_8859_1);
  }

  /** All that have come since the hello, inflated by the JDK alone. */
  private static List<Frame> framesOf(RawClient client) throws DataFormatException {
    // An embedded channel runs the pending flush in the middle of a large frame, as no loop would.
    client.channel.flush();
    String heard = client.hear();
    ByteBuffer in =
        ByteBuffer.wrap(heard.getBytes(ISO_8859_1)).position(heard.indexOf("\r\n\r\n") + 4);
    List<Frame> frames = new ArrayList<>();
    while (in.hasRemaining()) {
      int firstByte = Byte.toUnsignedInt(in.get());
      int length = in.get();
      byte[] sent =
          new byte[length < 126 ? length : length == 126 ? in.getChar() : (int) in.getLong()];
      in.get(sent);
      frames.add(
          new Frame(
              firstByte,
              sent.length,
              (firstByte & 0x40) == 0 ? new String(sent, ISO_8859_1) : inflate(sent)));
    }
    return frames.subList(1, frames.size());
  }

  private static String inflate(byte[] sent) throws DataFormatException {
    try (var inflater = new Inflater(/* nowrap= */ true)) {
      inflater.setInput(ByteBuffer.allocate(sent.length + 4).put(sent).putInt(0xffff).flip());
      byte[] plain = new byte[2 << 20];
      return new String(plain, 0, inflater.inflate(plain), ISO_8859_1);
    }
  }
}
