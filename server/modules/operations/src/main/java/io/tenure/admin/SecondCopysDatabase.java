package io.tenure.admin;

import com.google.protobuf.ByteString;
import io.tenure.cluster.GroupClient;
import io.tenure.loop.Loop;
import io.tenure.runtime.sql.SqliteFile;
import io.tenure.runtime.sql.SqlitePart;
import io.tenure.wire.Entry;
import io.tenure.wire.KeyRange;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads a part of a second copy's database. No host may run that copy, so none can query it. */
public final class SecondCopysDatabase {
  /**
   * Some bytes of an ordinary SQLite file.
   *
   * @param parts how many the file has, or 0 if the shard keeps no such database
   */
  public record Part(ByteString bytes, int parts) {
    static final Part NONE = new Part(ByteString.EMPTY, 0);
  }

  private static final int MOST_ROWS_PER_LOAD = 1000;

  private final Loop loop;
  private final GroupClient groupClient;
  private final String object;
  private final int shard;
  private final CompletableFuture<Part> done;

  SecondCopysDatabase(
      Loop loop, GroupClient groupClient, String object, int shard, CompletableFuture<Part> done) {
    this.loop = loop;
    this.groupClient = groupClient;
    this.object = object;
    this.shard = shard;
    this.done = done;
  }

  void read(int number) {
    var part = new SqlitePart(number);
    Consumer<Entry> add = row -> part.add(row.getKey(), row.getValue());
    loadHead(
        head -> {
          head.forEach(add);
          load(selectionOf(part.from(), part.to()), add, () -> finish(part, head, number));
        });
  }

  /** The copy may have been discarded meanwhile, or have taken a commit that was prepared. */
  private void finish(SqlitePart part, List<Entry> head, int number) {
    loadHead(
        again -> {
          if (again.equals(head)) {
            done.complete(new Part(part.finish(), part.parts()));
          } else {
            read(number);
          }
        });
  }

  private void loadHead(Consumer<List<Entry>> then) {
    List<Entry> rows = new ArrayList<>();
    load(selectionOf(SqlitePart.HEAD_FROM, SqlitePart.HEAD_TO), rows::add, () -> then.accept(rows));
  }

  private void load(StateSelection wanted, Consumer<Entry> each, Runnable then) {
    if (wanted.ranges().isEmpty()) {
      then.run();
      return;
    }
    KeyRange range = wanted.ranges().getFirst();
    Load.Builder load =
        Load.newBuilder().setFrom(range.getFrom()).setTo(range.getTo()).setOfSecondCopy(true);
    groupClient.ask(
        shard,
        Question.newBuilder().setObject(object).setLoad(load.setLimit(MOST_ROWS_PER_LOAD)),
        () -> !done.isDone(),
        answer -> {
          Page page = answer.getPage();
          if (page.getPreparedSequence() != 0) {
            loop.after(StateReader.VERDICT_POLL_NANOS, () -> load(wanted, each, then));
            return;
          }
          page.getEntriesList().stream()
              .filter(row -> SqliteFile.hasRow(row.getKey()) && wanted.shows(row.getKey()))
              .forEach(each);
          load(wanted.from(page.getTo()), each, then);
        });
  }

  private static StateSelection selectionOf(ByteString from, ByteString to) {
    return new StateSelection(List.of(KeyRange.newBuilder().setFrom(from).setTo(to).build()));
  }
}
