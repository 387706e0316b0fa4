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
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Against a store that ignores or refuses {@code If-None-Match}. */
class S3StorageTest {
  private static final String BUCKET = "/bucket/";

  private final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final S3Storage storage;
  private volatile Consumer<String> beforePut = _ -> {};
  private volatile boolean refusesListings;
  private volatile int statusForCondition;
  private volatile Runnable afterListing = () -> {};

  S3StorageTest() throws IOException {
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.accessKeyId", "any");
    System.setProperty("aws.secretAccessKey", "any");
    server.createContext("/", this::serve);
    server.setExecutor(threads);
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    storage = new S3Storage("bucket/monday", Optional.of(url), "us-east-1");
  }

  @AfterEach
  void stop() {
    storage.close();
    server.stop(0);
    threads.shutdownNow();
  }

  @Test
  void oneWritersPutIsOnItsWay_anotherDoesNotSucceedMeanwhile() throws Exception {
    var isOnItsWay = new CompletableFuture<Void>();
    var mayArrive = new CompletableFuture<Void>();
    beforePut =
        key -> {
          if (key.endsWith("MANIFEST") && isOnItsWay.complete(null)) {
            mayArrive.join();
          }
        };
    Future<Boolean> first = threads.submit(() -> create("first"));
    isOnItsWay.join();
    // The second either ends, or waits for the first and lists again.
    var listings = new AtomicInteger();
    afterListing =
        () -> {
          if (listings.incrementAndGet() == 2) {
            mayArrive.complete(null);
          }
        };

    boolean second = create("second");
    mayArrive.complete(null);

    assertThat(List.of(first.get(), second)).containsExactly(true, false);
    assertThat(objects).containsOnlyKeys("monday/MANIFEST");
    assertThat(objects.get("monday/MANIFEST")).asString(UTF_8).isEqualTo("first");
  }

  @Test
  void twoWritersBeginTogether_exactlyOneSucceeds() throws Exception {
    var puts = new AtomicInteger();
    var bothHaveBegun = new CompletableFuture<Void>();
    beforePut =
        _ -> {
          if (puts.incrementAndGet() == 2) {
            bothHaveBegun.complete(null);
          }
          bothHaveBegun.join();
        };

    Future<Boolean> first = threads.submit(() -> create("first"));
    boolean second = create("second");

    assertThat(first.get()).isNotEqualTo(second);
    assertThat(objects.get("monday/MANIFEST"))
        .asString(UTF_8)
        .isEqualTo(second ? "second" : "first");
  }

  @Test
  void aWriterDiedWithItsClaim_theNameIsKnownToBeTaken() throws IOException {
    assertThat(storage.claims("MANIFEST")).isEmpty();

    objects.put("monday/MANIFEST.claim-0", new byte[0]);

    assertThat(storage.claims("MANIFEST")).containsExactly("MANIFEST.claim-0");
  }

  @Test
  void theStoreFailsBeforeThePut_noClaimIsLeft_andTheNextTrySucceeds() throws IOException {
    refusesListings = true;
    assertThatThrownBy(() -> create("first")).isInstanceOf(IOException.class);
    refusesListings = false;

    assertThat(objects).isEmpty();
    assertThat(create("second")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 501})
  void theStoreRefusesTheCondition_theFileIsWrittenWithoutIt_andOnlyOnce(int status)
      throws IOException {
    statusForCondition = status;

    assertThat(List.of(create("first"), create("second"))).containsExactly(true, false);
    assertThat(objects).containsOnlyKeys("monday/MANIFEST");
  }

  private boolean create(String content) throws IOException {
    return storage.create("MANIFEST", content.getBytes(UTF_8));
  }

  private void serve(HttpExchange exchange) throws IOException {
    URI uri = exchange.getRequestURI();
    if (uri.getQuery() != null && refusesListings) {
      answer(exchange, 403, "<Error><Code>AccessDenied</Code></Error>".getBytes(UTF_8));
      return;
    } else if (uri.getQuery() != null) {
      String prefix = uri.getQuery().replaceAll(".*prefix=([^&]*).*", "$1");
      String listing =
          objects.keySet().stream()
              .filter(key -> key.startsWith(prefix))
              .map("<Contents><Key>%s</Key></Contents>"::formatted)
              .collect(joining("", "<ListBucketResult>", "</ListBucketResult>"));
      afterListing.run();
      answer(exchange, 200, listing.getBytes(UTF_8));
      return;
    }
    String key = uri.getPath().substring(BUCKET.length());
    byte[] stored = objects.get(key);
    if (exchange.getRequestMethod().equals("PUT")) {
      byte[] content = exchange.getRequestBody().readAllBytes();
      if (statusForCondition != 0 && exchange.getRequestHeaders().containsKey("If-None-Match")) {
        byte[] error = "<Error><Code>NotImplemented</Code></Error>".getBytes(UTF_8);
        answer(exchange, statusForCondition, error);
        return;
      }
      beforePut.accept(key);
      objects.put(key, content);
      answer(exchange, 200, new byte[0]);
    } else if (exchange.getRequestMethod().equals("DELETE")) {
      objects.remove(key);
      answer(exchange, 204, new byte[0]);
    } else if (stored != null) {
      answer(exchange, 200, stored);
    } else {
      answer(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>".getBytes(UTF_8));
    }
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
