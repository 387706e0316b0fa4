package io.tenure.backup.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Against stores that answer otherwise than Amazon's, and buckets that keep versions. */
class S3DialectsTest {
  private record Answer(int status, String body) {}

  private static final Answer DONE = new Answer(200, "");

  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final S3Storage storage;
  private volatile Function<String, Answer> store;
  private volatile boolean keepsVersions;

  S3DialectsTest() throws IOException {
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.accessKeyId", "any");
    System.setProperty("aws.secretAccessKey", "any");
    server.createContext("/", this::serve);
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    storage = S3Storage.impatient("bucket", Optional.of(url), "us-east-1");
  }

  @AfterEach
  void stop() {
    storage.close();
    server.stop(0);
  }

  @Test
  void deletingAMissingFileGets404_itCountsAsDeleted_unlessTheBucketIsMissing() throws IOException {
    store = _ -> refusal(404, "NoSuchKey");
    storage.delete("gone");

    store = _ -> refusal(404, "NoSuchBucket");
    assertThatThrownBy(() -> storage.delete("gone")).hasMessageContaining("cannot delete gone");
  }

  @Test
  void theStoreIgnoresStartAfter_theListingStillMovesOn() throws IOException {
    store =
        it -> it.contains("continuation-token") ? listing("", "b", "c", "d") : listing("next", "a");

    assertThat(storage.list("", "b", 1))
        .extracting(BackupStorage.Listed::name)
        .containsExactly("c");
  }

  @Test
  void theStoreIgnoresTheTokenToo_theListingFails() {
    store = _ -> listing("next", "a");

    assertThatThrownBy(() -> storage.list("", "a", 1)).hasMessageContaining("does not continue");
  }

  @Test
  void theBucketKeepsVersions_allButThePresentOnesAreDeleted() throws IOException {
    store =
        request -> {
          if (request.startsWith("DELETE")) {
            return DONE;
          }
          String page =
              request.contains("key-marker")
                  ? version("f/b", "3", false)
                  : "<IsTruncated>true</IsTruncated><NextKeyMarker>f/a</NextKeyMarker>"
                      + version("f/a", "2", true)
                      + version("f/a", "1", false);
          return new Answer(200, "<ListVersionsResult>" + page + "</ListVersionsResult>");
        };

    storage.within("f/").deleteEarlierVersions("");

    assertThat(requests)
        .filteredOn(it -> it.startsWith("DELETE"))
        .containsExactly("DELETE /bucket/f/a?versionId=1", "DELETE /bucket/f/b?versionId=3");
  }

  @Test
  void versionsMayNotBeListed_thatFailsOnlyIfTheBucketKeepsAny() throws IOException {
    store = it -> it.startsWith("PUT") ? DONE : refusal(403, "AccessDenied");
    storage.write("file", new byte[0]);
    storage.deleteEarlierVersions("");

    keepsVersions = true;
    storage.write("file", new byte[0]);
    assertThatThrownBy(() -> storage.deleteEarlierVersions(""))
        .hasMessageContaining("the versions that bucket bucket keeps");

    store = _ -> refusal(501, "NotImplemented");
    storage.deleteEarlierVersions("");
  }

  private static String version(String key, String id, boolean isLatest) {
    return "<Version><Key>%s</Key><VersionId>%s</VersionId><IsLatest>%s</IsLatest></Version>"
        .formatted(key, id, isLatest);
  }

  private static Answer listing(String token, String... keys) {
    return new Answer(
        200,
        "<ListBucketResult><IsTruncated>%s</IsTruncated><NextContinuationToken>%s</NextContinuationToken>%s</ListBucketResult>"
            .formatted(
                !token.isEmpty(),
                token,
                Stream.of(keys)
                    .map("<Contents><Key>%s</Key><Size>1</Size></Contents>"::formatted)
                    .collect(joining())));
  }

  private static Answer refusal(int status, String code) {
    return new Answer(status, "<Error><Code>" + code + "</Code></Error>");
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
      Answer answer = store.apply(requests.getLast());
      if (keepsVersions) {
        exchange.getResponseHeaders().add("x-amz-version-id", "1");
      }
      byte[] body = answer.body().getBytes(UTF_8);
      exchange.sendResponseHeaders(answer.status(), body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
