package io.tenure.backup.open;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.protobuf.ByteString;
import io.tenure.backup.BackupException;
import io.tenure.backup.Selection;
import io.tenure.backup.archive.Archive;
import io.tenure.backup.archive.ArchiveSettings;
import io.tenure.backup.archive.ChangeReader;
import io.tenure.backup.archive.Place;
import io.tenure.backup.archive.Times;
import io.tenure.runtime.shapes.Place.Language;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Serves a node's pages of the feed of changes. It reads only the archive, on threads of its own,
 * so no reader can hold up a shard. Any thread may use it.
 */
public final class Feed {
  /** The position before the oldest change that is kept. */
  public static final String START = "start";

  private static final int MOST_AT_ONCE = 8;
  private static final int PAGE_BYTES = 512 << 10;

  /** Less than a command waits for an answer. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  /** A reader may name the present by a clock that is so far ahead of this node's. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(2);

  private static final Duration POLL = Duration.ofMillis(250);

  /**
   * What a reader asks for.
   *
   * @param after a cursor, {@link #START}, a time, or empty for the present
   */
  public record Request(String after, Optional<String> type, String jurisdiction) {}

  public sealed interface Outcome {
    record Page(String lines) implements Outcome {}

    /** The request is wrong, or this node has no archive. */
    record Mistake(String why) implements Outcome {}

    /** The changes that would come next are not in the archive, and never will be. */
    record Lost(String why) implements Outcome {}

    record TryAgain(String why) implements Outcome {}
  }

  private static final class WrongRequest extends Exception {
    private static final long serialVersionUID = 1;

    WrongRequest(String why) {
      super(why);
    }
  }

  private final ArchiveSettings settings;
  private final Supplier<String> cluster;
  private final RunningTypes types;
  private final Semaphore room = new Semaphore(MOST_AT_ONCE);

  /** By the request that would go on with them. They spare reading the same files again. */
  private final Cache<Request, ChangeReader> readers =
      Caffeine.newBuilder()
          .maximumSize(MOST_AT_ONCE)
          .expireAfterWrite(Duration.ofSeconds(30))
          .scheduler(Scheduler.systemScheduler())
          .build();

  /**
   * @param cluster its id, which is empty until the node knows it
   * @param fields as {@code ClusterControls.fields}
   */
  public Feed(
      ArchiveSettings settings,
      Supplier<String> cluster,
      Supplier<CompletableFuture<Optional<ByteString>>> fields) {
    this.types = new RunningTypes(fields);
    this.settings = settings;
    this.cluster = cluster;
  }

  public CompletableFuture<Outcome> read(Request request) {
    if (!room.tryAcquire()) {
      return CompletableFuture.completedFuture(
          new Outcome.TryAgain(
              "this node serves %d readers of the feed at once".formatted(MOST_AT_ONCE)));
    }
    var outcome = new CompletableFuture<Outcome>();
    Thread.ofPlatform()
        .name("archive-feed")
        .daemon()
        .start(
            () -> {
              Outcome found = outcomeOf(request);
              room.release();
              outcome.complete(found);
            });
    return outcome;
  }

  private Outcome outcomeOf(Request request) {
    Optional<Place> place = settings.placeOf(request.jurisdiction());
    Optional<Cursor> cursor = Cursor.parse(request.after());
    String id = cluster.get();
    if (place.isEmpty()) {
      return new Outcome.Mistake(
          "this node was started without "
              + (request.jurisdiction().isEmpty()
                  ? "--archive"
                  : "--archive-of for that jurisdiction"));
    } else if (id.isEmpty()) {
      return new Outcome.TryAgain("this node has not joined a cluster yet");
    } else if (cursor.isPresent() && !cursor.get().cluster().equals(id)) {
      return new Outcome.Lost("this cursor is another cluster's. Begin again with an export");
    }
    try {
      ChangeReader reader = readers.asMap().remove(request);
      if (reader == null) {
        Archive archive = Archive.of(place.get().get(), id);
        OptionalLong after =
            cursor.isPresent()
                ? OptionalLong.of(cursor.get().time())
                : positionOf(request.after(), archive);
        if (after.isEmpty()) {
          return new Outcome.Mistake(
              "'after' is a cursor, 'start', or a time like 2027-01-10T08:30:00Z");
        }
        requireCome(after.getAsLong(), archive);
        reader = new ChangeReader(archive, Selection.ofType(request.type()), after.getAsLong());
      }
      return pageOf(reader, request, id);
    } catch (WrongRequest e) {
      return new Outcome.Mistake(e.getMessage());
    } catch (RunningTypes.Unknown e) {
      return new Outcome.TryAgain(e.getMessage());
    } catch (BackupException e) {
      return new Outcome.Lost(e.getMessage() + ". Begin again with an export");
    } catch (IOException | InterruptedException | RuntimeException e) {
      return new Outcome.TryAgain("the archive cannot be read: " + e);
    }
  }

  private static OptionalLong positionOf(String after, Archive archive)
      throws BackupException, IOException {
    if (after.isEmpty() || after.equals(START)) {
      return OptionalLong.of(after.isEmpty() ? Times.now() : ChangeReader.start(archive));
    }
    try {
      return OptionalLong.of(Times.parse(after)).stream().filter(it -> it >= 0).findFirst();
    } catch (BackupException _) {
      return OptionalLong.empty();
    }
  }

  /**
   * A page's cursor is never before the reader's position, so one in the future would pass over
   * changes that have yet to be made. The stores' clocks may be ahead of this node's.
   */
  private static void requireCome(long time, Archive archive)
      throws WrongRequest, BackupException, IOException, InterruptedException {
    long now = Times.now();
    if (time - now > CLOCK_TOLERANCE.toNanos() && time > archive.end()) {
      throw new WrongRequest(
          "%s has not come yet: it is %s".formatted(Times.instant(time), Times.instant(now)));
    }
  }

  /** It ends as soon as it has any line. */
  private Outcome pageOf(ChangeReader reader, Request request, String id)
      throws WrongRequest, BackupException, IOException, InterruptedException {
    Map<String, Optional<Language>> asked = new HashMap<>();
    Languages languages = type -> asked.computeIfAbsent(type, types::of);
    long deadlineNanos = System.nanoTime() + LONGEST_WAIT.toNanos();
    long start = reader.position();
    var lines = new StringBuilder();
    while (lines.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      long before = reader.position();
      reader.next(PAGE_BYTES).forEach(change -> ChangeLine.add(change, languages, lines));
      if (reader.position() == before && before > start) {
        break;
      } else if (reader.position() == before) {
        Thread.sleep(POLL);
      }
    }
    // Its cursor would pass over the changes of the type that was meant.
    if (lines.isEmpty() && request.type().filter(types::lack).isPresent()) {
      throw new WrongRequest("the cluster runs no type '%s'".formatted(request.type().get()));
    }
    String cursor = new Cursor(id, reader.position()).toString();
    Entries.member("cursor", cursor, lines.append('{')).append(',');
    Entries.member("time", Times.instant(reader.position()).toString(), lines).append("}\n");
    readers.put(new Request(cursor, request.type(), request.jurisdiction()), reader);
    return new Outcome.Page(lines.toString());
  }
}
