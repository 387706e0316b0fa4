package io.tenure.edge.http;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that are small, but dear to parse, are refused before that work is done. */
class CostlyRequestsTest {
  private static final String ADD = "POST /v1/objects/counter/c/add HTTP/1.1\r\n";
  private static final String CHUNKED = "Transfer-Encoding: chunked\r\n\r\n";
  private static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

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

  private String sendInReads(String reads) {
    for (String read : reads.split("\\|", -1)) {
      client.sendOnly(read);
    }
    return client.hear();
  }

  private static String settings(int count) {
    return RawClient.bytes(0, 6 * count >> 8, 6 * count, 4, 0, 0, 0, 0, 0)
        + IntStream.range(0, count)
            .mapToObj(i -> RawClient.bytes(1, i, 0, 0, 0, 1))
            .collect(joining());
  }
}
