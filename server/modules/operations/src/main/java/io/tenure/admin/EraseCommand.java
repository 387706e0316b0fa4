package io.tenure.admin;

import static io.tenure.admin.ErasureNames.MOST_PER_REQUEST;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The command line of {@code ./tenure erase}. */
@Command(
    name = "erase",
    sortOptions = false,
    description = {
      "Deletes objects for good, with their dead letters, the results of their keys and their history"
          + " in the archive, and waits until every store has rewritten its files.",
      "No restore brings them back into this cluster. It is safe to run again."
    },
    footer = "Exits with 1 if it names something that it could not reach.")
public final class EraseCommand implements Callable<Integer> {

  private static final Duration POLL = Duration.ofMillis(500);

  /** Messages are mostly delivered, and sockets closed, within these pauses. */
  private static final List<Duration> PAUSES_FOR_UNFINISHED_WORK =
      List.of(Duration.ofSeconds(2), Duration.ofSeconds(10));

  @Parameters(paramLabel = "TYPE/NAME", description = "The objects.")
  List<String> named = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "FILE",
      description = "A file with a further object on each line.")
  Path file;

  // Saves waiting for the stores. Off so that an exit code of 0 means that the data is gone.
  // Give it in a script that erases often. The wait is timed in journal/erasure.md.
  @Option(
      names = "--no-wait",
      description = "Returns once the objects are deleted. The rest goes on by itself.")
  boolean noWait;

  @Mixin private Contact contact;

  private long round;

  @Override
  public Integer call() throws InterruptedException {
    try {
      List<String> objects = objects();
      List<String> empty = new ArrayList<>();
      List<String> unfinished = erase(objects, empty::add);
      System.out.printf("Deleted %s.%n", Words.counted(objects.size() - empty.size(), "object"));
      if (!empty.isEmpty()) {
        System.out.println(
            "These had no state. Whatever is left of them is erased too, but check their spelling unless they were deleted before:");
        empty.forEach(it -> System.out.println("- " + ErasureNames.quoted(it)));
      }
      for (Duration pause : PAUSES_FOR_UNFINISHED_WORK) {
        if (!unfinished.isEmpty()) {
          Thread.sleep(pause);
          unfinished = erase(unfinished, _ -> {});
        }
      }
      List<String> unreached = new ArrayList<>(noWait ? List.of() : awaitEnd());
      for (String object : unfinished) {
        unreached.add(
            "%s still has messages, effects, calls or raw sockets under way, and keeps their contents. Erase it again once they have ended. If it has had messages from over 4,096 objects, its reasons for refusing some may stay."
                .formatted(ErasureNames.quoted(object)));
      }
      return report(unreached);
    } catch (Contact.Failure e) {
      System.err.println("tenure erase: " + e.getMessage());
      return 1;
    }
  }

  /** All are checked first, so that a mistake in a long list erases nothing. */
  private List<String> objects() throws Contact.Failure {
    for (String object : named) {
      Optional<String> objection = ErasureNames.objectionTo(object);
      if (objection.isPresent()) {
        throw new Contact.Failure(objection.get() + ", unlike " + ErasureNames.quoted(object));
      }
    }
    List<String> all = new ArrayList<>(named);
    if (file != null) {
      all.addAll(ErasureNames.readFrom(file));
    }
    if (all.isEmpty()) {
      throw new Contact.Failure("name at least one object, as TYPE/NAME");
    }
    return all.stream().distinct().toList();
  }

  /** Returns those that have unfinished work. */
  private List<String> erase(List<String> objects, Consumer<String> onEmpty)
      throws Contact.Failure, InterruptedException {
    List<String> unfinished = new ArrayList<>();
    for (int from = 0; from < objects.size(); from += MOST_PER_REQUEST) {
      List<String> some = objects.subList(from, Math.min(objects.size(), from + MOST_PER_REQUEST));
      byte[] body = JsonMapper.shared().writeValueAsBytes(Map.of("objects", some));
      JsonNode answer =
          JsonMapper.shared().readTree(contact.sendUntilAnswered("POST", "erasures", body));
      round = Math.max(round, answer.path("round").asLong());
      answer.path("empty").forEach(it -> onEmpty.accept(it.asString()));
      answer.path("unfinished").forEach(it -> unfinished.add(it.asString()));
    }
    return unfinished;
  }

  private List<String> awaitEnd() throws Contact.Failure, InterruptedException {
    for (String said = ""; ; Thread.sleep(POLL)) {
      String json = contact.sendUntilAnswered("GET", "erasures/" + round, new byte[0]);
      ErasureStatus status = JsonMapper.shared().readValue(json, ErasureStatus.class);
      if (status.waitingFor() == null) {
        return status.unreached();
      } else if (!status.waitingFor().equals(said)) {
        said = status.waitingFor();
        System.out.println(said);
      }
    }
  }

  private int report(List<String> unreached) {
    if (!unreached.isEmpty()) {
      System.out.println("This could not be reached:");
      unreached.forEach(it -> System.out.println("- " + it));
    } else if (!noWait) {
      System.out.println("Erased from every store, and from the archive if there is one.");
    }
    System.out.println(
        "Earlier backups and exports, the hosts' logs, and what the objects have sent to others are yours to clear.");
    return unreached.isEmpty() ? 0 : 1;
  }
}
