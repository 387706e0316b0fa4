package io.tenure.edge;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.ListNames;
import io.tenure.wire.Question;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/**
 * Lists the objects of a type, by asking every shard for its first names and keeping the lowest. If
 * any shard does not answer, the listing fails, since a page with a hole would look complete.
 */
public final class ObjectLister {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** Bounds the memory that the answers on their way can take. */
  private static final int SHARDS_AT_ONCE = 32;

  /**
   * Some names, in the order of their UTF-8 bytes.
   *
   * @param next what to give as {@code after} for the next page, or null if this is the last
   */
  public record Page(List<String> names, String next) {}

  private final Context context;
  private final GroupClient groupClient;

  ObjectLister(Context context, GroupClient groupClient) {
    this.context = context;
    this.groupClient = groupClient;
  }

  public CompletableFuture<Page> list(String type, String prefix, String after, int limit) {
    if (Generations.awaitsRestore(context.layout().map())) {
      return CompletableFuture.failedFuture(new IllegalStateException(Generations.AWAITS_RESTORE));
    }
    var listing = new Listing(type + "/", prefix, after, limit);
    context
        .loop()
        .after(TIMEOUT_NANOS, () -> listing.done.completeExceptionally(new TimeoutException()));
    for (int i = 0; i < SHARDS_AT_ONCE; i++) {
      listing.askNextShard();
    }
    return listing.done;
  }

  private final class Listing {
    final CompletableFuture<Page> done = new CompletableFuture<>();

    private final String typePrefix;
    private final int limit;
    private final ListNames request;
    private final Queue<Group> unasked = new ArrayDeque<>();
    private final TreeSet<ByteString> lowest =
        new TreeSet<>(ByteString.unsignedLexicographicalComparator());
    private int unanswered;

    Listing(String typePrefix, String prefix, String after, int limit) {
      this.typePrefix = typePrefix;
      this.limit = limit;
      // One more than is wanted shows whether there is a next page.
      this.request =
          ListNames.newBuilder()
              .setPrefix(typePrefix + prefix)
              .setAfter(typePrefix + after)
              .setLimit(limit + 1)
              .build();
      context.layout().groups(Group.Kind.SHARD).stream()
          .filter(Group::getFounded)
          .forEach(unasked::add);
      this.unanswered = unasked.size();
    }

    void askNextShard() {
      if (!unasked.isEmpty()) {
        groupClient.ask(
            unasked.remove().getId(),
            Question.newBuilder().setListNames(request),
            () -> !done.isDone(),
            answer -> answered(answer.getNames().getObjectsList().asByteStringList()));
      }
    }

    private void answered(List<ByteString> objects) {
      lowest.addAll(objects);
      while (lowest.size() > limit + 1) {
        lowest.pollLast();
      }
      askNextShard();
      if (--unanswered == 0) {
        List<String> names =
            lowest.stream()
                .limit(limit)
                .map(it -> it.toStringUtf8().substring(typePrefix.length()))
                .toList();
        done.complete(new Page(names, lowest.size() > limit ? names.getLast() : null));
      }
    }
  }
}
