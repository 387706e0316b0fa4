package io.tenure.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.MapOffered;
import io.tenure.wire.Question;
import io.tenure.wire.ReadSnapshot;
import io.tenure.wire.RelayRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup through a stand-in for the relay, whose groups announce pages of 16 MiB. */
class LargePagesTest {
  private static final int GROUPS = 3;
  private static final int PAGES = 8;

  private final AtomicInteger pagesRead = new AtomicInteger();
  private final AtomicInteger reading = new AtomicInteger();
  private final AtomicInteger mostAtOnce = new AtomicInteger();

  @Test
  void twoPagesWouldFillASmallNodesBudget_itIsAskedForOneAtATime(@TempDir Path folder)
      throws Exception {
    backUp(folder);

    assertThat(mostAtOnce).hasValue(1);
  }

  private void backUp(Path folder) throws Exception {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        var http = HttpClient.newHttpClient()) {
      node.createContext("/", this::serve);
      node.setExecutor(threads);
      node.start();
      URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
      var relay = new HttpRelay(List.of(url), http, Optional.empty());
      var cluster = new ClusterClient(relay, Duration.ofMinutes(1));
      new BackupWriter(cluster, new FolderStorage(folder), new Throttle(1e15), _ -> {}).write();
    } finally {
      node.stop(0);
    }

    assertThat(pagesRead).hasValue(GROUPS * PAGES);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Message answer =
          exchange.getRequestURI().getPath().endsWith("map")
              ? map()
              : answer(RelayRequest.parseFrom(exchange.getRequestBody()));
      exchange.sendResponseHeaders(200, 0);
      answer.writeTo(exchange.getResponseBody());
    }
  }

  private MapOffered map() {
    ClusterMap.Builder map =
        ClusterMap.newBuilder()
            .setVersion(1)
            .setFormat(Formats.NEWEST)
            .setIdSecret(ByteString.fromHex("c0ffee"))
            .addGroups(Group.newBuilder().addMembers("a"));
    for (int id = 1; id <= GROUPS; id++) {
      map.addGroupsBuilder().setId(id).setKind(Group.Kind.PARTITION).addMembers("a");
    }
    return MapOffered.newBuilder().setMap(map).build();
  }

  private Answer answer(RelayRequest request) throws IOException {
    Question question = Question.parseFrom(request.getPart());
    if (!question.hasReadSnapshot()) {
      return Answer.newBuilder().setSnapshot(7).build();
    }
    ReadSnapshot read = question.getReadSnapshot();
    ExportPage.Builder page = ExportPage.newBuilder();
    if (read.getStartsWanted() > 0) {
      for (int i = 1; i <= PAGES; i++) {
        page.addStarts(ByteString.copyFromUtf8("row" + i));
        if (read.getWantsPageBytes()) {
          page.addPageBytes(16 << 20);
        }
      }
    } else if (!read.getTo().isEmpty()) {
      mostAtOnce.accumulateAndGet(reading.incrementAndGet(), Math::max);

      LockSupport.parkNanos(Duration.ofMillis(30).toNanos());
      reading.decrementAndGet();
      pagesRead.incrementAndGet();
    }
    return Answer.newBuilder().setExported(page).build();
  }
}
