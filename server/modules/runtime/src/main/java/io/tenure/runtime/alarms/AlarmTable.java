package io.tenure.runtime.alarms;

import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Limits;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Violation;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * All of one object's alarms, kept under one key of its state. So they commit and roll back with a
 * turn like any other write, and a few of them arrive with the activation.
 *
 * <p>This is a stored format. The alarms are in the order of their next attempts, and each starts
 * with that time. The shard reads the first eight bytes, and so knows when to wake the object.
 */
public final class AlarmTable {
  public static final ByteString KEY = ByteString.copyFrom(new byte[] {0x04});

  /** Every change rewrites the whole table. */
  private static final int MAX_ALARMS = 1_000;

  /** This bit of the count of failures says that a key follows the name. */
  private static final int HAS_CALL_KEY = 1 << 31;

  private static final int MAX_NAME_CHARS = 255;

  /**
   * Tenure's own alarm, which erases deleted SQL data and Yjs text. No object's code can set so
   * long a name.
   */
  public static final String SWEEP =
      ("%-" + (MAX_NAME_CHARS + 1) + "s").formatted("(erasing SQL data)");

  private static final Instant EARLIEST = Instant.ofEpochMilli(1);
  private static final Instant LATEST = Instant.ofEpochMilli(Long.MAX_VALUE / 2);
  private static final Duration FIRST_BACKOFF = Duration.ofSeconds(1);
  private static final Duration LONGEST_BACKOFF = Duration.ofMinutes(10);
  private static final Duration LONGEST_WAIT_FOR_CALLEE = Duration.ofSeconds(30);

  /**
   * One alarm. Times are in milliseconds since 1970.
   *
   * @param nextMillis when to try next: the time that was set, or a later one after a failure
   * @param callKey from which the keys of its turn's calls are derived; empty until it makes one
   */
  public record Entry(
      long nextMillis, long setForMillis, int failures, String name, String callKey) {
    public Entry withCallKey(String key) {
      return new Entry(nextMillis, setForMillis, failures, name, key);
    }

    private Entry dueAt(long millis) {
      return new Entry(millis, setForMillis, failures, name, callKey);
    }

    /**
     * The same alarm after a failed attempt. Each wait is twice as long as the one before.
     *
     * @param jitter from 0 to 1; it keeps alarms that failed together from retrying in step
     */
    public Entry retried(long nowMillis, double jitter) {
      double backoffMillis =
          Math.min(
              Math.scalb((double) FIRST_BACKOFF.toMillis(), failures),
              (double) LONGEST_BACKOFF.toMillis());
      long waitMillis = (long) (backoffMillis * (1 + jitter / 4));
      return new Entry(nowMillis + waitMillis, setForMillis, failures + 1, name, callKey);
    }

    /**
     * The same alarm after a call's timeout. Its callee may only be busy with many such alarms, and
     * would stand idle while all of them waited for minutes.
     */
    public Entry retriedAfterTimeout(long nowMillis, double jitter) {
      Entry retried = retried(nowMillis, jitter);
      long mostMillis = (long) (LONGEST_WAIT_FOR_CALLEE.toMillis() * (1 + 2 * jitter) / 3);
      return retried.dueAt(Math.min(retried.nextMillis, nowMillis + mostMillis));
    }

    /** The arguments of the object's hook. */
    public Arguments arguments() {

      var json = new StringBuilder("{\"alarm\":{\"name\":\"");
      name.chars()
          .forEach(unit -> json.append("\\u").append(HexFormat.of().toHexDigits((char) unit)));
      json.append("\",\"time\":\"").append(Instant.ofEpochMilli(setForMillis));
      json.append("\",\"attempt\":").append(failures + 1).append("}}");
      return new Arguments(ByteString.copyFromUtf8(json.toString()), /* fromQuery= */ false);
    }
  }

  /** Whoever has a host's key can store anything, so this fails the object and not its host. */
  public static final class Damaged extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    private Damaged(IOException cause) {
      super("the object's stored alarms cannot be read", cause);
    }
  }

  private final List<Entry> entries;

  private AlarmTable(List<Entry> entries) {
    this.entries = entries;
  }

  public static AlarmTable readFrom(TurnState state) {
    return decode(state.get(KEY));
  }

  /** Null stands for an object with no alarms. */
  public static AlarmTable decode(ByteString stored) {
    var entries = new ArrayList<Entry>();
    try (var in = new DataInputStream((stored == null ? ByteString.EMPTY : stored).newInput())) {
      while (in.available() > 0) {
        long nextMillis = in.readLong();
        long setForMillis = in.readLong();
        int flagged = in.readInt();
        String name = in.readUTF();
        String callKey = (flagged & HAS_CALL_KEY) == 0 ? "" : in.readUTF();
        entries.add(new Entry(nextMillis, setForMillis, flagged & ~HAS_CALL_KEY, name, callKey));
      }
    } catch (IOException e) {
      throw new Damaged(e);
    }
    return new AlarmTable(entries);
  }

  public void writeTo(TurnState state) {
    if (entries.isEmpty()) {
      state.delete(KEY);
    } else {
      state.put(KEY, encode());
    }
  }

  /** Empty if there are no alarms, and then not to be stored. */
  public ByteString encode() {
    ByteString.Output bytes = ByteString.newOutput();
    try (var out = new DataOutputStream(bytes)) {
      for (Entry entry : entries) {
        out.writeLong(entry.nextMillis);
        out.writeLong(entry.setForMillis);
        out.writeInt(entry.failures | (entry.callKey.isEmpty() ? 0 : HAS_CALL_KEY));
        out.writeUTF(entry.name);
        if (!entry.callKey.isEmpty()) {
          out.writeUTF(entry.callKey);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteString();
  }

  public Optional<Entry> find(String name) {
    return entries.stream().filter(entry -> entry.name.equals(name)).findFirst();
  }

  /** Those whose next attempt is due, in order. */
  public List<Entry> dueAt(long nowMillis) {
    return entries.stream().takeWhile(entry -> entry.nextMillis <= nowMillis).toList();
  }

  public AlarmTable withoutThoseDueAt(long millis) {
    return new AlarmTable(
        entries.stream().filter(it -> it.nextMillis > millis || it.name.equals(SWEEP)).toList());
  }

  public AlarmTable withSweepAt(long millis) {
    return with(new Entry(Math.max(millis, 1), millis, 0, SWEEP, ""));
  }

  /** Leaves that alarm alone if it is set for no later. Each who needs it sets it again. */
  public void ensureSweepBy(long millis, TurnState state) {
    if (find(SWEEP).filter(it -> it.setForMillis <= millis).isEmpty()) {
      withSweepAt(millis).writeTo(state);
    }
  }

  public AlarmTable with(String name, Instant time) {
    if (name.length() > MAX_NAME_CHARS) {
      throw new Violation("the alarm '" + Limits.shorten(name) + "' has too long a name");
    }
    Instant bounded = time.isBefore(EARLIEST) ? EARLIEST : time.isAfter(LATEST) ? LATEST : time;
    // Rounded up, so that it never rings early.
    long millis = bounded.plusMillis(1).minusNanos(1).toEpochMilli();
    return with(new Entry(millis, millis, 0, name, ""));
  }

  /**
   * Gives alarms the keys of those earlier ones that have the same name and time. Their turns may
   * be half done, and a further attempt must find the same independent calls.
   */
  public AlarmTable withCallKeysOf(AlarmTable earlier) {
    Map<String, Entry> keyed =
        earlier.entries.stream()
            .filter(it -> !it.callKey.isEmpty())
            .collect(Collectors.toMap(Entry::name, it -> it, (first, _) -> first));
    var changed = new ArrayList<>(entries);
    changed.replaceAll(
        entry -> {
          Entry former = keyed.getOrDefault(entry.name, entry);
          return former.setForMillis == entry.setForMillis
              ? entry.withCallKey(former.callKey)
              : entry;
        });
    return new AlarmTable(changed);
  }

  /** Replaces any alarm of the same name. Those set for the same time stay in the order set. */
  public AlarmTable with(Entry entry) {
    var more = new ArrayList<>(without(entry.name).entries);
    more.add(entry);
    if (more.size() > MAX_ALARMS
        && more.stream().filter(it -> !it.name.equals(SWEEP)).count() > MAX_ALARMS) {
      throw new Violation("an object may have at most " + MAX_ALARMS + " alarms");
    }
    more.sort(comparingLong(Entry::nextMillis));
    return new AlarmTable(more);
  }

  /** The entry keeps its place ahead of any others that are set for the same time. */
  public AlarmTable withFirstReplacedBy(Entry entry) {
    var changed = new ArrayList<>(entries);
    changed.set(0, entry);
    return new AlarmTable(changed);
  }

  /**
   * Has these alarms wait for a moment, in their order. They have not run, so no failure counts.
   */
  public AlarmTable withHeldBack(Predicate<Entry> which, long nowMillis) {
    long nextMillis = nowMillis + FIRST_BACKOFF.toMillis();
    return new AlarmTable(
        entries.stream()
            .map(it -> which.test(it) ? it.dueAt(nextMillis) : it)
            .sorted(comparingLong(Entry::nextMillis))
            .toList());
  }

  public AlarmTable without(String name) {
    return new AlarmTable(entries.stream().filter(entry -> !entry.name.equals(name)).toList());
  }
}
