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
import io.tenure.wire.ClusterMap;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Serves a node's pages of the feed of changes. It reads only the archive, on threads of its own,
 * so no reader can hold up a shard. Any thread may use it.
 */
public final class Feed {
  /** The position before the oldest change that is kept. */
  public static final String START = "start";

  private static final int MOST_AT_ONCE = 8;

  /** Building a page with the largest commit takes about half of this. */
  private static final long HEAP_BYTES_PER_BUILDER = 384L << 20;

  /** Less than a command waits for an answer. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  /** A reader may name the present by a clock that is so far ahead of this node's. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(2);

  private static final Duration POLL = Duration.ofMillis(250);

  /**
   * What a reader asks for.
   *
   * @param after a cursor, {@link #START}, a time, or empty for the archive's end
   */
  public record Request(String after, Optional<String> type, String jurisdiction) {}

  public sealed interface Outcome {
    record Page(ByteString lines) implements Outcome {}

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
  private final Supplier<ClusterMap> maps;
  private final RunningTypes types;
  private final Semaphore room = new Semaphore(MOST_AT_ONCE);
  private final Semaphore building =
      new Semaphore(
          Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BUILDER, 1, MOST_AT_ONCE),
          /* fair= */ true);

  /** By the request that would go on with them. They spare reading the same files again. */
  private final Cache<Request, ChangeReader> readers =
      Caffeine.newBuilder()
          .maximumSize(MOST_AT_ONCE)
          .expireAfterWrite(Duration.ofSeconds(30))
          .scheduler(Scheduler.systemScheduler())
          .build();

  /**
   * @param maps gives the present one, which names no cluster until the node has joined one
   * @param fields as {@code ClusterControls.fields}
   */
  public Feed(
      ArchiveSettings settings,
      Supplier<ClusterMap> maps,
      Supplier<CompletableFuture<Optional<ByteString>>> fields) {
    this.types = new RunningTypes(fields);
    this.settings = settings;
    this.maps = maps;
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
    ClusterMap map = maps.get();
    String id = map.getCluster();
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
      return pageOf(reader, request, map);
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
      throws BackupException, IOException, InterruptedException {
    if (after.isEmpty() || after.equals(START)) {
      return OptionalLong.of(after.isEmpty() ? presentOf(archive) : ChangeReader.start(archive));
    }
    try {
      return OptionalLong.of(Times.parse(after)).stream().filter(it -> it >= 0).findFirst();
    } catch (BackupException _) {
      return OptionalLong.empty();
    }
  }

  /**
   * This node's clock may be ahead of those that date the changes, and the archive's end is not.
   */
  private static long presentOf(Archive archive)
      throws BackupException, IOException, InterruptedException {
    try {
      return archive.end();
    } catch (BackupException e) {
      if (!e.isOutsideHistory()) {
        throw e;
      }
      return ChangeReader.start(archive);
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
  private Outcome pageOf(ChangeReader reader, Request request, ClusterMap map)
      throws WrongRequest, BackupException, IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + LONGEST_WAIT.toNanos();
    long start = reader.position();
    var page = new FeedPage(reader, map, request.jurisdiction(), types);
    while (page.isEmpty()
        && building.tryAcquire(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      long before = reader.position();
      try {
        page.readOn();
      } finally {
        building.release();
      }
      boolean hasMoved = reader.position() > before;
      if ((!hasMoved && before > start) || System.nanoTime() - deadlineNanos > 0) {
        break;
      } else if (!hasMoved) {
        Thread.sleep(POLL);
      }
    }
    // Its cursor would pass over the changes of the type that was meant.
    if (page.isEmpty() && request.type().filter(types::lack).isPresent()) {
      throw new WrongRequest("the cluster runs no type '%s'".formatted(request.type().get()));
    }
    if (page.cursor().time() == reader.position()) {
      readers.put(
          new Request(page.cursor().toString(), request.type(), request.jurisdiction()), reader);
    }
    return new Outcome.Page(page.finish());
  }
}
