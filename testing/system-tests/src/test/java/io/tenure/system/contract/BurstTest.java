package io.tenure.system.contract;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.textArguments;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Name;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** A burst is no flood. Each test has a new cluster, since one that has just started is slowest. */
@Order(2)
@TestInstance(TestInstance.Lifecycle.PER_METHOD)
class BurstTest {
  private static final int POSTS = 5000;
  private static final int CLIENTS = 1000;
  private static final int CALLS_EACH = 5;

  @AutoClose private final Cluster cluster = Clusters.start("burst");
  private final Client edge = cluster.edge("a");

  @Test
  void oneSocketPipelinesThousandsOfPosts_noneIsRefused() {
    try (Socket socket = edge.open(Name.fresh("chat"))) {
      for (int id = 1; id <= POSTS; id++) {
        socket.call(id, "post", textArguments("post " + id));
      }

      assertThat(Stream.generate(socket::nextAnswer).limit(POSTS))
          .allMatch(answer -> answer.get("t").stringValue().equals("result"));
    }
  }

  @Test
  void aThousandClientsCallOneObjectAtOnce_noneIsRefused() {
    Name counter = Name.fresh("counter");

    var clients =
        IntStream.range(0, CLIENTS)
            .mapToObj(
                _ ->
                    CompletableFuture.supplyAsync(() -> addTo(counter), Thread::startVirtualThread))
            .toList();

    assertThat(clients).flatMap(CompletableFuture::join).allMatch(Reply::isOk);
    assertThat(totalOf(counter, edge)).isEqualTo(CLIENTS * CALLS_EACH);
  }

  private List<Reply> addTo(Name counter) {
    return Stream.generate(() -> edge.send(add(counter, 1))).limit(CALLS_EACH).toList();
  }
}
