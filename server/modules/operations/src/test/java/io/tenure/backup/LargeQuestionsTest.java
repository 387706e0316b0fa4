package io.tenure.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tenure.admin.BackupRelay;
import io.tenure.wire.Answer;
import io.tenure.wire.Question;
import io.tenure.wire.RelayRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** A restore sends several questions at once, and each large one in parts. */
class LargeQuestionsTest {
  private static final int AT_ONCE = 8;

  /** The whole size of each question that has begun to arrive. Only the node's thread uses it. */
  private final Map<Long, Long> unfinished = new HashMap<>();

  private volatile long mostBytes;

  @Test
  void allAreOfTheLargestSize_theNodeNeverHasMoreOfThemThanItKeeps() throws Exception {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    node.createContext("/", this::takePart);
    node.start();
    try (var client = HttpClient.newHttpClient();
        var threads = Executors.newFixedThreadPool(AT_ONCE)) {
      URI url = URI.create("http://127.0.0.1:" + node.getAddress().getPort());
      var relay = new HttpRelay(List.of(url), client, Optional.empty());
      Question question = questionOf(16 << 20);
      Callable<Answer> ask = () -> relay.ask("cluster", 1, "a", question);
      for (Future<Answer> answer : threads.invokeAll(Collections.nCopies(AT_ONCE, ask))) {
        assertThat(answer.get().hasDeclined()).isFalse();
      }
    } finally {
      node.stop(0);
    }

    assertThat(mostBytes).isBetween(16L << 20, (long) BackupRelay.MOST_UPLOADED_BYTES);
  }

  private void takePart(HttpExchange exchange) throws IOException {
    RelayRequest part = RelayRequest.parseFrom(exchange.getRequestBody());
    unfinished.put(part.getUpload(), (long) part.getTotalBytes());
    mostBytes = Math.max(mostBytes, unfinished.values().stream().mapToLong(it -> it).sum());
    if (part.getOffset() + part.getPart().size() == part.getTotalBytes()) {
      unfinished.remove(part.getUpload());
    }
    exchange.sendResponseHeaders(200, -1);
    exchange.close();
  }

  private static Question questionOf(int bytes) {
    var padding =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFrom(new byte[bytes]));
    return Question.newBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(9999, padding.build()).build())
        .build();
  }
}
