package io.tenure.edge;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.cluster.Layout;
import io.tenure.wire.Answer;
import io.tenure.wire.ClockRates;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.Lease;
import io.tenure.wire.ListNames;
import io.tenure.wire.Names;
import io.tenure.wire.Question;
import io.tenure.wire.StoredWork;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Lists the objects of a type, by asking every shard for its first names and keeping the lowest. If
 * any shard does not answer, the listing fails, since a page with a hole would look complete.
 *
 * <p>Only the coordinators know for certain which shards there are. So a listing first waits until
 * this edge has the map that they confirm.
 *
 * <p>An object that moves meanwhile may be in no shard's answer. So each shard also names those
 * that have left it lately, and the listing follows them to their new homes.
 *
 * <p>So may a whole share. Each answer says which shares it covers, and the shards are asked again
 * until every share has been in some answer.
 *
 * <p>A commit that is only prepared may belong to a turn that has been acknowledged. So a shard is
 * asked again until those of its first answer have had their verdicts. Later ones do not count.
 */
public final class ObjectLister {
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long POLL_NANOS = Duration.ofMillis(20).toNanos();

  /** Bounds the memory that the answers on their way can take. */
  private static final int QUESTIONS_AT_ONCE = 32;

  private static final int WAKING_TYPES_AT_ONCE = 1_000;

  /** This sorts just after the slash, so "type0" comes after all of a type's objects. */
  private static final String AFTER_ALL_NAMES = "0";

  /**
   * Some names, in the order of their UTF-8 bytes.
   *
   * @param next what to give as {@code after} for the next page, or null if this is the last
   */
  public record Page(List<String> names, String next) {}

  private final Context context;
  private final GroupClient groupClient;
  private final boolean awaitsVerdicts;

  ObjectLister(Context context, GroupClient groupClient) {
    this(context, groupClient, /* awaitsVerdicts= */ true);
  }

  private ObjectLister(Context context, GroupClient groupClient, boolean awaitsVerdicts) {
    this.awaitsVerdicts = awaitsVerdicts;
    this.context = context;
    this.groupClient = groupClient;
  }

  public CompletableFuture<Page> list(String type, String prefix, String after, int limit) {
    String start = type + "/";
    return list(
        start, ListNames.newBuilder().setPrefix(start + prefix).setAfter(start + after), limit);
  }

  /** Lists the objects of all types that have dead letters, deleted ones too, as "type/name". */
  public CompletableFuture<Page> listWithDeadLetters(String after, int limit) {
    return list("", ListNames.newBuilder().setAfter(after).setHasDeadLetters(true), limit);
  }

  /** For a caller that has no {@link Lane}. */
  public static CompletableFuture<StoredWork> storedTypes(
      Context context, GroupClient groupClient) {
    return new ObjectLister(context, groupClient).storedWork();
  }

  /**
   * Finds the types that have objects or dead letters, with one listing for each type, and those
   * that have outboxes. It waits for no verdict, since that may need a host which serves nothing
   * until the deploy that asks this.
   */
  public CompletableFuture<Set<String>> types() {
    return storedWork().thenApply(stored -> new TreeSet<>(stored.getTypesList()));
  }

  public CompletableFuture<StoredWork> storedWork() {
    var lister = new ObjectLister(context, groupClient, /* awaitsVerdicts= */ false);
    Set<String> types = new TreeSet<>();
    Set<String> senders = new TreeSet<>();
    return CompletableFuture.allOf(
            lister.addTypes(ListNames.newBuilder(), types),
            // Work that fails leaves its outbox and becomes a letter, so letters are listed last.
            lister
                .addTypes(ListNames.newBuilder().setWakesSoon(true), senders)
                .thenCompose(
                    _ -> lister.addTypes(ListNames.newBuilder().setHasDeadLetters(true), senders)))
        .thenApply(
            _ -> {
              types.addAll(senders);
              return StoredWork.newBuilder()
                  .addAllTypes(types)
                  .setHasPendingWork(!senders.isEmpty())
                  .build();
            });
  }

  private CompletableFuture<Void> addTypes(ListNames.Builder wanted, Set<String> types) {
    return list("", wanted, wanted.getWakesSoon() ? WAKING_TYPES_AT_ONCE : 1)
        .thenCompose(
            page -> {
              page.names().forEach(object -> types.add(typeOf(object)));
              return page.next() == null
                  ? CompletableFuture.completedFuture(null)
                  : addTypes(wanted.setAfter(typeOf(page.next()) + AFTER_ALL_NAMES), types);
            });
  }

  private static String typeOf(String object) {
    return object.split("/", 2)[0];
  }

  private CompletableFuture<Page> list(String typePrefix, ListNames.Builder wanted, int limit) {
    if (Generations.awaitsRestore(context.layout().map())) {
      return CompletableFuture.failedFuture(new IllegalStateException(Generations.AWAITS_RESTORE));
    }
    var done = new CompletableFuture<Page>();
    context.loop().after(TIMEOUT_NANOS, () -> done.completeExceptionally(new TimeoutException()));
    // One more than is wanted shows whether there is a next page.
    ListNames request = wanted.setLimit(limit + 1).build();
    Runnable start = () -> start(typePrefix, request, done);
    groupClient.ask(
        Layout.MAP_GROUP,
        Question.newBuilder().setConfirmMap(Question.Plain.getDefaultInstance()),
        () -> !done.isDone(),
        answer -> awaitMap(answer.getMapVersion(), done, start));
    return done;
  }

  private void start(String typePrefix, ListNames request, CompletableFuture<Page> done) {
    new Listing(typePrefix, request, done).proceed();
  }

  private void awaitMap(long version, CompletableFuture<Page> done, Runnable then) {
    Layout layout = context.layout();
    if (layout.map().getVersion() >= version
        && layout.groups(Group.Kind.SHARD).stream().anyMatch(Group::getFounded)) {
      then.run();
    } else if (!done.isDone()) {
      context.loop().after(POLL_NANOS, () -> awaitMap(version, done, then));
    }
  }

  /** One attempt at a page. */
  private final class Listing {
    private final String typePrefix;
    private final ListNames request;
    private final CompletableFuture<Page> done;
    private final long startedNanos = context.nanoTime();
    private final Queue<Runnable> unasked = new ArrayDeque<>();
    private final TreeSet<ByteString> lowest =
        new TreeSet<>(ByteString.unsignedLexicographicalComparator());
    private final ShareCoverage coverage = new ShareCoverage(context.layout());
    private final int retiredShards = context.layout().map().getRetiredShardsCount();
    private int unanswered;
    private boolean isAbandoned;

    Listing(String typePrefix, ListNames request, CompletableFuture<Page> done) {
      this.typePrefix = typePrefix;
      this.request = request;
      this.done = done;
      askEveryShard();
    }

    private void askEveryShard() {
      context.layout().groups(Group.Kind.SHARD).stream()
          .filter(Group::getFounded)
          .forEach(shard -> askForNames(shard.getId(), _ -> awaitsVerdicts));
    }

    private void askForNames(int shard, LongPredicate isAwaited) {
      Question.Builder question = Question.newBuilder().setListNames(request);
      enqueue(
          shard,
          question,
          answer -> {
            Set<Long> awaited =
                answer.getNames().getPreparedCommitsList().stream()
                    .filter(isAwaited::test)
                    .collect(toSet());
            if (awaited.isEmpty()) {
              coverage.add(shard, answer.getShareTable());
              listed(shard, answer.getNames());
            } else {
              afterPause(() -> askForNames(shard, awaited::contains));
            }
          });
    }

    /** The pause counts as an open question, so the listing does not end during it. */
    private void afterPause(Runnable askAgain) {
      unanswered++;
      context
          .loop()
          .after(
              POLL_NANOS,
              () -> {
                unanswered--;
                if (!done.isDone() && !isAbandoned) {
                  askAgain.run();
                  proceed();
                }
              });
    }

    private void listed(int shard, Names names) {
      if (ClockRates.leastOwnNanos(names.getRememberedNanos())
          < context.nanoTime() - startedNanos) {
        // That replica started during this attempt, and knows nothing of the moves before then.
        beginAgain();
        return;
      }
      names.getObjectsList().asByteStringList().forEach(this::add);
      names.getDepartedList().forEach(object -> follow(object, shard, _ -> awaitsVerdicts));
    }

    private void beginAgain() {
      isAbandoned = true;
      new Listing(typePrefix, request, done).proceed();
    }

    /** A shard that has retired will never answer, so this then begins another attempt. */
    private boolean goesOn() {
      boolean isOpen = !done.isDone() && !isAbandoned;
      if (isOpen && context.layout().map().getRetiredShardsCount() != retiredShards) {
        beginAgain();
        return false;
      }
      return isOpen;
    }

    private void follow(String object, int shard, LongPredicate isAwaited) {
      enqueue(
          shard,
          Question.newBuilder().setObject(object).setDescribe(Question.Plain.getDefaultInstance()),
          answer -> {
            Lease lease = answer.getDescription().getLease();
            long prepared = request.getHasDeadLetters() ? 0 : lease.getPreparedSequence();
            if (lease.getMovedTo() != 0) {
              follow(object, lease.getMovedTo(), isAwaited);
            } else if (prepared != 0 && isAwaited.test(prepared)) {
              afterPause(() -> follow(object, shard, it -> it == prepared));
            } else if (isWanted(lease)) {
              add(ByteString.copyFromUtf8(object));
            }
          });
    }

    private boolean isWanted(Lease lease) {
      if (request.getWakesSoon()) {
        return lease.getOutboxMillis() != 0;
      }
      return request.getHasDeadLetters() ? lease.getDeadLetters() > 0 : lease.getIsListed();
    }

    private void add(ByteString object) {
      lowest.add(object);
      if (lowest.size() > request.getLimit()) {
        lowest.pollLast();
      }
    }

    private void enqueue(int shard, Question.Builder question, Consumer<Answer> then) {
      unasked.add(
          () ->
              groupClient.ask(
                  shard,
                  question,
                  this::goesOn,
                  answer -> {
                    unanswered--;
                    then.accept(answer);
                    if (!isAbandoned) {
                      proceed();
                    }
                  }));
    }

    void proceed() {
      while (unanswered < QUESTIONS_AT_ONCE && !unasked.isEmpty()) {
        unanswered++;
        unasked.remove().run();
      }
      if (unanswered == 0 && !coverage.isComplete()) {
        afterPause(this::askEveryShard);
      } else if (unanswered == 0) {
        int limit = request.getLimit() - 1;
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
