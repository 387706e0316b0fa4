package io.tenure.admin;

import static io.tenure.admin.ErasureNames.MOST_PER_REQUEST;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import io.tenure.wire.Erased.Stage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** The command line of {@code ./tenure erase}. */
@Command(
    name = "erase",
    sortOptions = false,
    description = {
      "Deletes objects for good, with their dead letters, the results of their keys and their history"
          + " in the archive, and waits until every store has rewritten its files.",
      "No restore brings them back into this cluster. One command erases an object once, and leaves"
          + " what is written afterwards. To finish a command that has failed, run it again with"
          + " the --id that it has printed."
    },
    footer = "Exits with 1 if it names something that it could not reach.")
public final class EraseCommand implements Callable<Integer> {

  private static final Duration POLL = Duration.ofMillis(500);

  /** Longer than a failover, or than a hiccup of the archive's place. */
  private static final Duration PATIENCE_WITH_OBSTACLES = Duration.ofSeconds(30);

  /** Messages are mostly delivered, and sockets closed, within these pauses. */
  private static final List<Duration> PAUSES_FOR_WORK =
      Stream.of(500, 1_000, 2_000, 4_000, 4_500).map(Duration::ofMillis).toList();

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

  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "Takes up the earlier command with this id: what that has deleted is not deleted again.")
  String id = UUID.randomUUID().toString();

  @Mixin private Contact contact;

  private final Map<String, Stage> stages = new LinkedHashMap<>();
  private final Set<String> empty = new LinkedHashSet<>();
  private long round;

  @Override
  public Integer call() throws InterruptedException {
    try {
      List<String> objects = objects();
      requireUpgradedCluster();
      System.out.printf(
          "If this is interrupted, run it again with --id %s. Without that, later writes are erased too.%n",
          id);
      erase(objects, /* waitsForWork= */ true);
      repeatFor(Stage.POSTPONED);
      erase(objectsAt(Stage.POSTPONED), /* waitsForWork= */ false);
      System.out.printf("Deleted %s.%n", Words.counted(objects.size() - empty.size(), "object"));
      if (!empty.isEmpty()) {
        System.out.println(
            "These had no state. Whatever is left of them is erased too, but check their spelling unless they were deleted before:");
        empty.forEach(it -> System.out.println("- " + ErasureNames.quoted(it)));
      }
      repeatFor(Stage.UNFINISHED);
      List<String> unreached = new ArrayList<>(noWait ? List.of() : awaitEnd());
      for (String object : objectsAt(Stage.UNFINISHED)) {
        unreached.add(
            "%s still has messages, effects, calls or raw sockets under way, and keeps their contents. Run this again with --id %s once they have ended."
                .formatted(ErasureNames.quoted(object), id));
      }
      for (String object : objectsAt(Stage.WRITTEN_SINCE)) {
        unreached.add(
            "%s had work under way when it was deleted, and has been written since, by that work or by a client. Those writes are kept. If they are to go too, erase it again without --id."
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

  /** A node of an earlier release would ignore the id, and erase at every repeat. */
  private void requireUpgradedCluster() throws Contact.Failure, InterruptedException {
    try {
      contact.sendUntilAnswered("GET", "erasures", new byte[0]);
    } catch (Contact.Failure e) {
      if (e.status == HTTP_BAD_REQUEST || e.status == HTTP_NOT_FOUND) {
        throw new Contact.Failure(
            "the node runs an earlier release than this command. Finish the upgrade, or use its own release's commands");
      }
      throw e;
    }
  }

  private void repeatFor(Stage stage) throws Contact.Failure, InterruptedException {
    for (Duration pause : PAUSES_FOR_WORK) {
      if (stages.containsValue(stage)) {
        Thread.sleep(pause);
        erase(objectsAt(stage), /* waitsForWork= */ true);
      }
    }
  }

  private List<String> objectsAt(Stage stage) {
    return stages.keySet().stream().filter(it -> stages.get(it) == stage).toList();
  }

  private void erase(List<String> objects, boolean waitsForWork)
      throws Contact.Failure, InterruptedException {
    for (List<String> left = objects; !left.isEmpty(); left = objectsAt(Stage.PARTLY_DONE)) {
      for (List<String> some :
          left.stream().gather(Gatherers.windowFixed(MOST_PER_REQUEST)).toList()) {
        send(some, waitsForWork);
      }
    }
  }

  private void send(List<String> objects, boolean waitsForWork)
      throws Contact.Failure, InterruptedException {
    byte[] body =
        JsonMapper.shared()
            .writeValueAsBytes(Map.of("objects", objects, "id", id, "waitForWork", waitsForWork));
    ErasureAnswer answer =
        JsonMapper.shared()
            .readValue(contact.sendUntilAnswered("POST", "erasures", body), ErasureAnswer.class);
    round = Math.max(round, answer.round());
    empty.addAll(answer.empty());
    objects.forEach(it -> stages.put(it, answer.stageOf(it)));
  }

  private List<String> awaitEnd() throws Contact.Failure, InterruptedException {
    long unblockedNanos = System.nanoTime();
    for (String said = ""; ; Thread.sleep(POLL)) {
      String json = contact.sendUntilAnswered("GET", "erasures/" + round, new byte[0]);
      ErasureStatus status = JsonMapper.shared().readValue(json, ErasureStatus.class);
      unblockedNanos = status.blocked() ? unblockedNanos : System.nanoTime();
      if (status.waitingFor() == null
          || System.nanoTime() - unblockedNanos > PATIENCE_WITH_OBSTACLES.toNanos()) {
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
      System.out.printf("To check again without a new erasure, run this with --id %s.%n", id);
    } else if (!noWait) {
      System.out.println("Erased from every store, and from the archive if there is one.");
    }
    System.out.println(
        "Earlier backups and exports, the hosts' logs, and what the objects have sent to others are yours to clear.");
    return unreached.isEmpty() ? 0 : 1;
  }
}
