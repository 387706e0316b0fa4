package io.tenure.admin;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.cluster.Homes;
import io.tenure.runtime.fields.StateEntry;
import io.tenure.runtime.sql.SqlKeys;
import io.tenure.wire.Entry;
import io.tenure.wire.KeyRange;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.Question;
import io.tenure.wire.StateKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * Reads an object's state from its shard, for an operator.
 *
 * <p>A shard holds only what has been committed, so this never shows a write that could still be
 * lost, as the owner's memory would. It also activates nothing and runs none of the object's code.
 * But a commit that is only prepared may belong to a turn that has been acknowledged, so a reading
 * that finds one waits for its verdict.
 */
public final class StateReader {
  /**
   * Some entries of an object's state, in the order of their keys.
   *
   * @param next where the following page starts, or null if this is the last
   */
  public record StatePage(List<StateEntry> entries, String next) {}

  static final long VERDICT_POLL_NANOS = Duration.ofMillis(50).toNanos();

  private final Context context;
  private final GroupClient groupClient;
  private final Homes homes;

  StateReader(Context context, GroupClient groupClient) {
    this.context = context;
    this.groupClient = groupClient;
    this.homes = new Homes(context, groupClient, "admin");
  }

  /** Stops asking if something else completes {@code done} first. */
  void read(String object, StateSelection wanted, int limit, CompletableFuture<StatePage> done) {
    findHome(
        object,
        done,
        shard -> {
          if (shard == 0) {
            done.complete(new StatePage(List.of(), null));
          } else {
            new Reading(object, shard, /* isOfSecondCopy= */ false, limit, done).load(wanted);
          }
        });
  }

  /** The page is empty if the shard keeps no second copy of the object. */
  void readSecondCopy(
      String object,
      int shard,
      StateSelection wanted,
      int limit,
      CompletableFuture<StatePage> done) {
    if (context.layout().isOrWasShard(shard)) {
      new Reading(object, shard, /* isOfSecondCopy= */ true, limit, done).load(wanted);
    } else {
      done.complete(new StatePage(List.of(), null));
    }
  }

  void readDatabaseOfSecondCopy(
      String object, int shard, int part, CompletableFuture<SecondCopysDatabase.Part> done) {
    if (context.layout().isOrWasShard(shard)) {
      new SecondCopysDatabase(context.loop(), groupClient, object, shard, done).read(part);
    } else {
      done.complete(SecondCopysDatabase.Part.NONE);
    }
  }

  /** Gives the shard that has the object now, or 0 if the name was never used. */
  void findShard(String object, CompletableFuture<?> done, IntConsumer then) {
    findHome(object, done, home -> follow(object, home, done, then));
  }

  private void follow(String object, int shard, CompletableFuture<?> done, IntConsumer then) {
    if (shard == 0) {
      then.accept(0);
      return;
    }
    Load.Builder little = Load.newBuilder().setTo(StateKeys.LAZY).setLimit(1).setMostBytes(1);
    groupClient.askWhereItIs(
        shard,
        Question.newBuilder().setObject(object).setLoad(little),
        () -> !done.isDone(),
        (answer, answeredBy) -> {
          if (answer.getPage().getMovedTo() == 0) {
            then.accept(answeredBy);
          } else {
            follow(object, answer.getPage().getMovedTo(), done, then);
          }
        });
  }

  private void findHome(String object, CompletableFuture<?> done, IntConsumer then) {
    homes.find(
        object,
        () -> !done.isDone(),
        shard -> {
          if (shard == 0) {
            homes.confirm(object, () -> !done.isDone(), then);
          } else {
            then.accept(shard);
          }
        });
  }

  private final class Reading {
    private final String object;
    private final boolean isOfSecondCopy;
    private final int limit;
    private final CompletableFuture<StatePage> done;
    private final List<StateEntry> entries = new ArrayList<>();
    private int shard;

    /** The prepared sequence of the first page, or -1 before that. Later ones are not awaited. */
    private long awaitedSequence = -1;

    Reading(
        String object,
        int shard,
        boolean isOfSecondCopy,
        int limit,
        CompletableFuture<StatePage> done) {
      this.isOfSecondCopy = isOfSecondCopy;
      this.object = object;
      this.shard = shard;
      this.limit = limit;
      this.done = done;
    }

    void load(StateSelection wanted) {
      if (done.isDone() || wanted.ranges().isEmpty()) {
        done.complete(new StatePage(entries, null));
        return;
      }
      KeyRange first = wanted.ranges().getFirst();
      Load.Builder load =
          Load.newBuilder().setFrom(first.getFrom()).setTo(first.getTo()).setLimit(limit);
      groupClient.ask(
          shard,
          Question.newBuilder().setObject(object).setLoad(load.setOfSecondCopy(isOfSecondCopy)),
          () -> !done.isDone(),
          answer -> loaded(wanted, answer.getPage()));
    }

    /** A shard may give more than was asked for at the start, and less at the end. */
    private void loaded(StateSelection wanted, Page page) {
      if (page.getMovedTo() != 0) {
        shard = page.getMovedTo();
        load(wanted);
        return;
      }
      awaitedSequence = awaitedSequence < 0 ? page.getPreparedSequence() : awaitedSequence;
      if (awaitedSequence != 0 && awaitedSequence == page.getPreparedSequence()) {
        context.loop().after(VERDICT_POLL_NANOS, () -> load(wanted));
        return;
      }
      for (Entry entry : page.getEntriesList()) {
        if (!wanted.shows(entry.getKey())) {
          continue;
        } else if (SqlKeys.isOfPage(entry.getKey())) {
          load(wanted.from(SqlKeys.PAGES_END));
          return;
        } else if (entries.size() == limit) {
          finish(entry.getKey());
          return;
        }
        entries.add(StateEntry.of(entry.getKey(), entry.getValue()));
      }
      StateSelection rest = wanted.from(page.getTo());
      if (!rest.ranges().isEmpty() && (entries.size() == limit || page.getIsCutShort())) {
        finish(page.getTo());
      } else {
        load(rest);
      }
    }

    private void finish(ByteString next) {
      done.complete(new StatePage(entries, HexFormat.of().formatHex(next.toByteArray())));
    }
  }
}
