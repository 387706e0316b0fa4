package io.tenure.backup.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Against a store that demands Content-MD5, as one with Object Lock does. A fault lasts until the
 * SDK has given up and a warning has been printed.
 */
class S3FailuresTest {
  private static final byte[] CONTENT = "content ".repeat(10_000).getBytes(UTF_8);

  private final Map<String, byte[]> objects = new ConcurrentHashMap<>();
  private final List<String> warnings = new CopyOnWriteArrayList<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final S3Storage storage;

  /** Null while the store works. */
  private volatile HttpHandler fault;

  S3FailuresTest() throws IOException {
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.accessKeyId", "any");
    System.setProperty("aws.secretAccessKey", "any");
    server.createContext(
        "/", exchange -> Optional.ofNullable(fault).orElse(this::serve).handle(exchange));
    server.start();
    storage =
        open(
            new S3Retries(
                Duration.ofMinutes(1),
                warning -> {
                  warnings.add(warning);
                  fault = null;
                }));
  }

  private S3Storage open(S3Retries retries) {
    return open(retries, S3Storage.LONGEST_STALL);
  }

  private S3Storage open(S3Retries retries, Duration longestStall) {
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    return new S3Storage("bucket", Optional.of(url), "us-east-1", retries, longestStall);
  }

  @AfterEach
  void stop() {
    storage.close();
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({
    "503, SlowDown",
    "502, ''",
    "400, RequestTimeout",
    "409, OperationAborted",
    "507, XMinioStorageFull",
    "520, Unknown",
    "524, Timeout"
  })
  void theStoreRefusesForAWhile_theFileIsWrittenAfterwards(int status, String code)
      throws IOException {
    fault = exchange -> refuse(exchange, status, code);

    storage.write("chunk", CONTENT);

    assertThat(storage.read("chunk")).contains(CONTENT);
    assertThat(warnings).singleElement().asString().contains("cannot write chunk");
  }

  @Test
  void everyRequestOfACreationFailsAtFirst_itSucceedsAndLeavesNoClaim() throws IOException {
    HttpHandler outage = exchange -> refuse(exchange, 500, "InternalError");
    HttpHandler respite =
        exchange -> {
          fault = outage;
          serve(exchange);
        };
    fault = outage;

    try (S3Storage other = open(new S3Retries(Duration.ofMinutes(1), _ -> fault = respite))) {
      assertThat(other.create("MANIFEST", CONTENT)).isTrue();
    }
    assertThat(objects).containsOnlyKeys("/bucket/MANIFEST");
  }

  @Test
  void aDownloadBreaksOff_theFileIsReadAgainWhole() throws IOException {
    storage.write("chunk", CONTENT);
    fault =
        exchange -> {
          exchange.sendResponseHeaders(200, CONTENT.length);
          exchange.getResponseBody().write(CONTENT, 0, CONTENT.length / 2);
          exchange.getResponseBody().flush();
          throw new IOException("the server closes the connection for this");
        };

    assertThat(storage.read("chunk")).contains(CONTENT);
    assertThat(warnings).hasSize(1);
  }

  @Test
  void aRefusalLacksItsReason_theRequestIsRepeated() throws IOException {
    fault = exchange -> answer(exchange, 404, "<Error><Co".getBytes(UTF_8));

    assertThat(storage.read("MANIFEST")).isEmpty();
    assertThat(warnings).hasSize(1);
  }

  @Test
  void connectionsCloseUnanswered_theFileIsWrittenAfterwards() throws IOException {
    fault = HttpExchange::close;

    storage.write("chunk", CONTENT);

    assertThat(storage.read("chunk")).contains(CONTENT);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theStoreStopsReadingAnUpload_theUploadIsRepeated() throws IOException {
    byte[] moreThanSocketsBuffer = new byte[16 << 20];
    fault = _ -> fault = null;

    try (S3Storage watchful =
        open(new S3Retries(Duration.ofMinutes(1), warnings::add), Duration.ofSeconds(2))) {
      watchful.write("chunk", moreThanSocketsBuffer);
    }

    assertThat(objects.get("/bucket/chunk")).hasSameSizeAs(moreThanSocketsBuffer);
    assertThat(warnings).first().asString().contains("without progress");
  }

  @Test
  void accessIsDenied_thatIsReportedAtOnce() {
    fault = exchange -> refuse(exchange, 403, "AccessDenied");

    assertThatThrownBy(() -> storage.read("chunk"))
        .hasMessageContainingAll("cannot read chunk", "403");
    assertThat(warnings).isEmpty();
  }

  @Test
  void anOutageOutlastsThePatience_theLastFailureIsReported() {
    fault = exchange -> refuse(exchange, 500, "InternalError");

    try (S3Storage impatient = open(new S3Retries(Duration.ofMillis(500), _ -> {}))) {
      assertThatThrownBy(() -> impatient.write("chunk", CONTENT))
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll("cannot write chunk", "500");
    }
  }

  private void serve(HttpExchange exchange) throws IOException {
    String key = exchange.getRequestURI().getPath();
    byte[] body = exchange.getRequestBody().readAllBytes();
    if (exchange.getRequestURI().getQuery() != null) {
      answer(exchange, 200, "<ListBucketResult></ListBucketResult>".getBytes(UTF_8));
    } else if (exchange.getRequestMethod().equals("DELETE")) {
      objects.remove(key);
      answer(exchange, 204, new byte[0]);
    } else if (exchange.getRequestMethod().equals("GET") && objects.containsKey(key)) {
      answer(exchange, 200, objects.get(key));
    } else if (exchange.getRequestMethod().equals("GET")) {
      refuse(exchange, 404, "NoSuchKey");
    } else if (Md5Utils.md5AsBase64(body)
        .equals(exchange.getRequestHeaders().getFirst("Content-MD5"))) {
      objects.put(key, body);
      answer(exchange, 200, new byte[0]);
    } else {
      refuse(exchange, 400, "InvalidRequest");
    }
  }

  private static void refuse(HttpExchange exchange, int status, String code) throws IOException {
    exchange.getRequestBody().readAllBytes();
    String body = code.isEmpty() ? "Bad Gateway" : "<Error><Code>" + code + "</Code></Error>";
    answer(exchange, status, body.getBytes(UTF_8));
  }

  private static void answer(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
      if (body.length > 0) {
        exchange.getResponseBody().write(body);
      }
    }
  }
}
