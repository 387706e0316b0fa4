package io.tenure.store.shard.alarms;

import io.tenure.kv.SingleRead;
import io.tenure.kv.Table;
import io.tenure.loop.Loop;
import io.tenure.store.shard.state.AlarmIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Searches the {@link AlarmIndex} for objects that are due, a slice at a time, on reader threads.
 *
 * <p>Every alarm that has rung or was put off leaves a deleted row in the index, and a replica that
 * has just started must pass over all of them to be sure that no old alarm lies between. Alarms
 * that fall due meanwhile should not wait for that. So a search that is cut short far in the past
 * leaves that stretch to a second search, and jumps to the recent rows.
 *
 * <p>While more is due than a search has room for, a third one reads what has fallen due since the
 * last tick. It only finds objects sooner, and the other two do not rely on it.
 */
public final class AlarmSearches {
  /** Longer than a failover, so the alarms that fell due during one are among the recent. */
  private static final long RECENT_MILLIS = 10_000;

  /** Where the objects that a search has found wait for their wake-ups. */
  public interface Line {
    int room();

    /** Says which objects need no wake-up, as of now. Any thread may use the result. */
    Predicate<String> alreadyFound();

    void add(List<String> objects);
  }

  private final Loop loop;
  private final Table table;
  private final AlarmIndex index;
  private final Search main;
  private final Search ofThePast;
  private final Search ofThePresent;
  private long lastTickMillis;

  public AlarmSearches(Loop loop, Table table, AlarmIndex index, Line oldest, Line newest) {
    this.loop = loop;
    this.table = table;
    this.index = index;
    this.main = new Search(oldest);
    this.ofThePast = new Search(oldest);
    this.ofThePresent = new Search(newest);
  }

  /** Whether the last search stopped for lack of room, so that more is probably due. */
  boolean isBehind() {
    return main.hasFilledItsLine;
  }

  /** To be called at every tick. */
  void lookAtThePresent() {
    long nowMillis = loop.wallMillis();
    if (ofThePresent.slice != null) {
      ofThePresent.slice.request();
      return;
    } else if (isBehind() && lastTickMillis < nowMillis) {
      ofThePresent.read(
          AlarmIndex.firstPositionAfter(lastTickMillis), AlarmIndex.firstPositionAfter(nowMillis));
    }
    lastTickMillis = nowMillis;
  }

  /** Meanwhile the index's lower bound leaves out the rows that are being searched. */
  boolean isUnderWay() {
    return main.slice != null || ofThePast.slice != null;
  }

  /** Begins a search if one is needed, and asks again for any read that may have been dropped. */
  public void advance() {
    if (ofThePast.slice != null) {
      ofThePast.slice.request();
    }
    if (main.slice != null) {
      main.slice.request();
    } else if (main.line.room() > 0 && index.mayHaveDue(loop.wallMillis())) {
      main.read(index.takeLowerBound(), AlarmIndex.AFTER_ALL);
    }
  }

  private void resumeMain(byte[] position) {
    byte[] recent = AlarmIndex.position(Math.max(0, loop.wallMillis() - RECENT_MILLIS), "");
    boolean isFarBehind = Arrays.compareUnsigned(position, recent) < 0;
    if (isFarBehind) {
      ofThePast.read(position, recent);
    }
    main.read(isFarBehind ? recent : position, AlarmIndex.AFTER_ALL);
  }

  private final class Search {
    /** Null while it is idle. */
    SingleRead slice;

    boolean hasFilledItsLine;
    final Line line;

    Search(Line line) {
      this.line = line;
    }

    /** If it cannot read these rows now, or need not, a later search starts with them. */
    void read(byte[] from, byte[] to) {
      long nowMillis = loop.wallMillis();
      int room = line.room();
      if (slice != null || room <= 0 || AlarmIndex.millisOf(from) > nowMillis) {
        index.lowerBoundTo(from);
        return;
      }
      Predicate<String> isWoken = line.alreadyFound();
      Predicate<String> isHidden = index.hiddenFromSearch();
      slice = new SingleRead(table, () -> readSlice(from, to, nowMillis, room, isWoken, isHidden));
      slice.request();
    }

    /** Runs on a reader's thread, since it may wait for the disk. */
    private void readSlice(
        byte[] from,
        byte[] to,
        long nowMillis,
        int room,
        Predicate<String> isWoken,
        Predicate<String> isHidden) {
      List<byte[]> firstRow = new ArrayList<>(1);
      List<String> due = new ArrayList<>();
      byte[] cut =
          index.searchSlice(
              from,
              to,
              isHidden,
              (object, millis) -> {
                if (firstRow.isEmpty()) {
                  firstRow.add(AlarmIndex.position(millis, object));
                }
                if (millis <= nowMillis && !isWoken.test(object)) {
                  due.add(object);
                }
                return millis <= nowMillis && due.size() < room;
              });
      loop.execute(
          () -> {
            slice = null;
            hasFilledItsLine = due.size() == room;
            firstRow.forEach(index::lowerBoundTo);
            // The other search may have taken some of the room meanwhile.
            line.add(due.subList(0, Math.clamp(line.room(), 0, due.size())));
            if (cut != null && equals(main)) {
              resumeMain(cut);
            } else if (cut != null) {
              read(cut, to);
            }
          });
    }
  }
}
