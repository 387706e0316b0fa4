package io.tenure.edge.http;

import static io.tenure.edge.http.Http2Frames.CANCEL;
import static io.tenure.edge.http.Http2Frames.DATA;
import static io.tenure.edge.http.Http2Frames.END_HEADERS;
import static io.tenure.edge.http.Http2Frames.END_STREAM;
import static io.tenure.edge.http.Http2Frames.GOAWAY;
import static io.tenure.edge.http.Http2Frames.HEADERS;
import static io.tenure.edge.http.Http2Frames.NO_WINDOW;
import static io.tenure.edge.http.Http2Frames.PREFACE;
import static io.tenure.edge.http.Http2Frames.RESET;
import static io.tenure.edge.http.Http2Frames.SETTINGS;
import static io.tenure.edge.http.Http2Frames.WINDOW_UPDATE;
import static io.tenure.edge.http.Http2Frames.add;
import static io.tenure.edge.http.Http2Frames.frame;
import static io.tenure.edge.http.Http2Frames.head;
import static io.tenure.edge.http.Http2Frames.heardBy;
import static io.tenure.edge.http.RawClient.bytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.tenure.edge.http.Http2Frames.Frame;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Http2StreamsTest {
  private static final String PROTOCOL_ERROR = bytes(0, 0, 0, 1);

  private final RawClient client = new RawClient(new OneNode(), 100 << 20);

  @Test
  void callIsCancelled_itsAnswerDoesNotReachTheNextStream() {
    connect("");
    client.send(add(1));

    client.send(add(3) + frame(RESET, 0, 3, CANCEL) + add(5));

    assertThat(heardBy(client, DATA))
        .containsExactly(new Frame(DATA, 1, "1"), new Frame(DATA, 5, "3"));
    assertThat(heardBy(client, RESET)).isEmpty();
  }

  @Test
  void streamsFollowEachOther_eachGetsItsOwnKindOfAnswerAndNothingStaysCounted() {
    connect("");

    client.send(request(1, "HEAD", "/healthz"));
    client.send(request(3, "GET", "/healthz"));
    client.send(request(5, "HEAD", "/healthz"));
    client.send(add(7));

    assertThat(heardBy(client, HEADERS)).extracting(Frame::stream).containsExactly(1, 3, 5, 7);
    assertThat(heardBy(client, DATA))
        .containsExactly(new Frame(DATA, 3, "ok\n"), new Frame(DATA, 7, "1"));
    assertThat(client.countedBytes()).isZero();
  }

  @Test
  void bodyIsRefusedBeforeItsEnd_nothingOfItIsInTheNextRequest() {
    connect("");
    String piece = frame(DATA, 0, 1, " ".repeat(16_000));

    client.send(frame(HEADERS, END_HEADERS, 1, head("POST", "/v1/objects/counter/c/add")));
    client.send(piece.repeat(70));
    client.send(add(3));
    client.send(frame(DATA, END_STREAM, 1, "{}") + add(5));

    assertThat(heardBy(client, DATA))
        .hasSize(3)
        .endsWith(new Frame(DATA, 3, "1"), new Frame(DATA, 5, "2"))
        .first()
        .matches(refusal -> refusal.payload().contains("too_large"));
    assertThat(client.countedBytes()).isZero();
  }

  @Test
  void windowIsSmallAndThenShrinks_noMoreIsSentThanItAllows() {
    connect(bytes(0, 4, 0, 0, 0, 1));
    client.send(request(1, "GET", "/healthz"));

    client.send(frame(SETTINGS, 0, 0, NO_WINDOW) + frame(WINDOW_UPDATE, 0, 1, bytes(0, 0, 0, 1)));
    assertThat(heardBy(client, DATA)).extracting(Frame::payload).containsExactly("o");
    client.send(frame(WINDOW_UPDATE, 0, 1, bytes(0, 0, 0, 1)));
    client.send(frame(SETTINGS, 0, 0, bytes(0, 4, 0, 0, 1, 0)));

    assertThat(heardBy(client, DATA)).extracting(Frame::payload).containsExactly("o", "k", "\n");
  }

  @Test
  void connectionsWindowIsUsedUp_theOtherAnswersFollowOnceItOpens() {
    connect("");
    for (int stream = 1; stream < 1600; stream += 2) {
      client.send(request(stream, "GET", "/nowhere"));
      if (bytesHeard() == 65_535) {
        client.send(add(stream + 2));
        break;
      }
    }
    assertThat(bytesHeard()).isEqualTo(65_535);

    client.send(frame(WINDOW_UPDATE, 0, 0, bytes(0, 1, 0, 0)));

    assertThat(heardBy(client, DATA).getLast().payload()).isEqualTo("1");
  }

  @Test
  void bodyIsShorterOrLongerThanDeclared_theStreamIsResetAndNothingRuns() {
    connect("");

    client.send(addOfLength(1, "7") + addOfLength(3, "9") + addOfLength(5, "x"));
    client.send(addOfLength(7, "8"));

    assertThat(heardBy(client, RESET))
        .extracting(Frame::payload)
        .containsExactly(PROTOCOL_ERROR, PROTOCOL_ERROR, PROTOCOL_ERROR);
    assertThat(heardBy(client, DATA)).containsExactly(new Frame(DATA, 7, "1"));
  }

  @Test
  void headLacksItsMethodSchemeOrPath_theStreamIsResetAsMalformed() {
    connect("");
    String get = bytes(0x82);
    String http = bytes(0x86);
    String root = bytes(0x84);

    int stream = -1;
    for (String lines : List.of(http + root, get + root, get + http)) {
      stream += 2;
      client.send(frame(HEADERS, END_HEADERS | END_STREAM, stream, lines));
    }

    assertThat(heardBy(client, RESET))
        .extracting(Frame::payload)
        .containsExactly(PROTOCOL_ERROR, PROTOCOL_ERROR, PROTOCOL_ERROR);
    assertThat(heardBy(client, HEADERS)).isEmpty();
  }

  @Test
  void idOfAStreamIsUsedAgain_itsCallDoesNotRun() {
    connect("");
    client.send(add(3));

    client.send(add(3) + add(1) + add(5));

    assertThat(heardBy(client, DATA))
        .containsExactly(new Frame(DATA, 3, "1"), new Frame(DATA, 5, "2"));
  }

  @Test
  void dataComesForAStreamThatWasNeverOpened_theConnectionEnds() {
    connect("");

    client.send(add(1) + frame(DATA, 0, 9, "x") + add(11));

    assertThat(heardBy(client, GOAWAY))
        .containsExactly(new Frame(GOAWAY, 0, bytes(0, 0, 0, 1) + PROTOCOL_ERROR));
    assertThat(client.channel.isOpen()).isFalse();
    assertThat(client.countedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 126, 127, 128, 254, 255, 256, 16_510, 16_511, 40_000})
  void headerOfAnyLength_isReadBackByNetty(int length) throws Http2Exception {
    String value = "v".repeat(length);
    String lines = "HTTP/1.1 200 OK\r\nX-A:" + value + "\r\nconnection: close\r\n\r\nbody";
    ByteBuf response = Unpooled.wrappedBuffer(lines.getBytes(ISO_8859_1));

    var head = new Http2Head(response);

    Http2Headers read =
        new DefaultHttp2HeadersDecoder(true, 1 << 16)
            .decodeHeaders(1, Unpooled.wrappedBuffer(head.block(), 0, head.blockBytes()));
    assertThat(read).map(Object::toString).containsExactly(":status=200", "x-a=" + value);
    assertThat(response.toString(ISO_8859_1)).isEqualTo("body");
  }

  private void connect(String settings) {
    client.send(PREFACE + frame(SETTINGS, 0, 0, settings));
  }

  private int bytesHeard() {
    return heardBy(client, DATA).stream().mapToInt(it -> it.payload().length()).sum();
  }

  private static String request(int stream, String method, String path) {
    return frame(HEADERS, END_HEADERS | END_STREAM, stream, head(method, path));
  }

  private static String addOfLength(int stream, String digit) {
    String lines = head("POST", "/v1/objects/counter/c/add") + bytes(15, 13, 1) + digit;
    return frame(HEADERS, END_HEADERS, stream, lines)
        + frame(DATA, END_STREAM, stream, "{\"by\":1}");
  }
}
