package io.tenure.backup.open;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tenure.admin.AdminCredentials;
import io.tenure.admin.RestoreClient;
import io.tenure.backup.Scratch;
import io.tenure.wire.ImportBatch;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImporterTest {
  private static final String LINE =
      "{\"object\":\"t/%d\",\"entries\":[{\"cell\":\"a\",\"value\":1}]}";

  /** The first batch is alone under way. By the sixtieth, as many are as there can be. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1 + 60 * 256})
  void oneBatchFails_theImportIsToGoOnFromItsFirstLine(int failing, @TempDir Path folder)
      throws Exception {
    Path file =
        Files.write(
            folder.resolve("lines"), IntStream.range(1, 30_000).mapToObj(LINE::formatted).toList());
    var edge = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    edge.createContext("/", exchange -> answer(exchange, "t/" + failing));
    edge.start();
    var url = URI.create("http://127.0.0.1:" + edge.getAddress().getPort());
    var cluster = new RestoreClient("", List.of(url), new AdminCredentials(), Duration.ZERO);

    try (var scratch = new Scratch();
        var lines = new LineReader(file, 1, Targets.terms(), scratch)) {
      assertThat(new Importer(cluster, Duration.ofMinutes(1), scratch, _ -> {}).load(lines))
          .contains("it is down. To go on, give --from-line " + failing);
    } finally {
      edge.stop(0);
    }
  }

  private static void answer(HttpExchange exchange, String failing) throws IOException {
    var batch = ImportBatch.parseFrom(exchange.getRequestBody());
    boolean fails = batch.getItems(0).getObject().equals(failing);
    String body =
        fails
            ? "{\"detail\":\"it is down\"}"
            : Collections.nCopies(batch.getItemsCount(), "{\"head\":\"\"}").toString();
    try (exchange) {
      exchange.sendResponseHeaders(fails ? 503 : 200, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
