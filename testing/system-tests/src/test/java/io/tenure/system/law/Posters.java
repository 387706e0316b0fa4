package io.tenure.system.law;

import static io.tenure.system.Quillroom.post;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/**
 * Clients that keep posting marked text to chats, old and new, each retrying under its key until it
 * is answered.
 */
final class Posters implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(40);
  private static final int OLD_CHATS = 24;

  private final Map<Name, Queue<Long>> answers = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private final AtomicInteger posts = new AtomicInteger();
  private final String prefix;
  private final String mark;
  private volatile boolean finishing;

  Posters(String prefix, String mark, List<Client> edges) {
    this.prefix = prefix;
    this.mark = mark;
    edges.forEach(
        edge -> writers.add(CompletableFuture.runAsync(() -> keepPosting(edge), threads)));
  }

  private void keepPosting(Client edge) {
    for (int round = 0; !finishing; round++) {
      Name chat = new Name("chat", prefix + nameFor(round, edge));
      String key = round % 2 == 0 ? Keys.timed() : Keys.opaque();
      Reply reply = edge.insist(post(chat, mark + " " + UUID.randomUUID()).withKey(key));
      answers
          .computeIfAbsent(chat, _ -> new ConcurrentLinkedQueue<>())
          .add(reply.value().get("seq").asLong());
      posts.incrementAndGet();
      Patience.letPass(PAUSE);
    }
  }

  /** A generated name spells out a shard that knows nothing of the prefix. */
  private static String nameFor(int round, Client edge) {
    return switch (round % 11) {
      case 3 -> UUID.randomUUID().toString();
      case 7 ->
          edge.insist(Call.of("POST", "/v1/names").withKey(Keys.opaque()))
              .value()
              .get("name")
              .asString();
      default -> "room-" + ThreadLocalRandom.current().nextInt(OLD_CHATS);
    };
  }

  void awaitMore(int count) {
    int target = posts.get() + count;
    Patience.await(count + " more posts")
        .until(() -> posts.get() >= target || writers.stream().anyMatch(Future::isDone));
    writers.stream().filter(Future::isDone).forEach(CompletableFuture::join);
  }

  void finish() {
    finishing = true;
    writers.forEach(CompletableFuture::join);
  }

  Set<Name> chats() {
    return answers.keySet();
  }

  /**
   * If a chat's answers are exactly 1 to N, no post was lost, or applied twice or to a second copy.
   */
  void assertEachAppliedOnce(Client edge) {
    answers.forEach(
        (chat, numbers) -> {
          assertThat(numbers.stream().sorted().toList())
              .as(chat.name())
              .isEqualTo(LongStream.rangeClosed(1, numbers.size()).boxed().toList());
          JsonNode last = edge.insist(chat.get("history?limit=1")).value().get(0);
          assertThat(last.get("seq").asInt()).as(chat.name()).isEqualTo(numbers.size());
        });
  }

  @Override
  public void close() {
    finishing = true;
    threads.shutdownNow();
  }
}
