package io.tenure.torture.load;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Reply;
import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Promise;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import tools.jackson.databind.JsonNode;

/** Clients who choose a new object's home with {@code Tenure-Home}, and see that it stays there. */
record Settlers(Caller caller, List<Edge> edges, SplittableRandom random) {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  void run(Crew crew, IntFunction<Subject> newSubject) {
    List<String> regions = List.of();
    for (int i = 0; crew.rest(random.nextInt(500, 2500)); i++) {
      if (regions.isEmpty()) {
        regions = regions();
      } else {
        settle(newSubject.apply(i), regions);
      }
    }
  }

  private void settle(Subject subject, List<String> regions) {
    String wanted = anyOf(regions);
    if (!write(subject, wanted)) {
      return;
    }
    // Only the first write has a say.
    write(subject, anyOf(regions));
    admin("objects/" + subject.name())
        .map(placement -> placement.path("home").asString("nowhere"))
        .ifPresent(
            home ->
                caller
                    .recorder()
                    .observe(
                        Promise.CONTRACT,
                        home.equals(wanted),
                        "%s lives in %s, and asked for %s"
                            .formatted(subject.name(), home, wanted)));
  }

  private boolean write(Subject subject, String home) {
    Edge edge = anyOf(edges);
    return caller
        .call(
            edge,
            subject.write(random),
            Entry.Call.Purpose.LOAD,
            http -> new Client(edge.url()).send(http.withHome(home), TIMEOUT))
        .answer()
        .succeeded();
  }

  private List<String> regions() {
    return admin("shards").stream()
        .flatMap(JsonNode::valueStream)
        .filter(shard -> shard.path("kind").asString().equals("shard"))
        .map(shard -> shard.path("home").asString())
        .distinct()
        .toList();
  }

  private Optional<JsonNode> admin(String path) {
    try {
      Call get = Call.of("GET", "/v1/admin/" + path);
      return Optional.of(new Client(anyOf(edges).url()).send(get, TIMEOUT))
          .filter(Reply::isOk)
          .map(Reply::json);
    } catch (UncheckedIOException silent) {
      return Optional.empty();
    }
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
