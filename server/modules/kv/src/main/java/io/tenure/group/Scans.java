package io.tenure.group;

import io.tenure.kv.SingleRead;
import io.tenure.kv.Table;
import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import io.tenure.wire.Question;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The scans that a replica runs on its table's reader threads in order to answer questions.
 *
 * <p>An asker repeats its question every second until it has an answer. A repeat starts no second
 * scan, and only shows that the answer is still wanted. A long scan runs in slices, each of which
 * waits its turn behind the other reads, and it is given up once its asker has stopped asking.
 */
public final class Scans {
  private static final long UNWANTED_AFTER_NANOS = Duration.ofSeconds(3).toNanos();

  /** A scan that remembers how far it has got. */
  @FunctionalInterface
  public interface Sliced<T> {
    /** Does a bounded amount of work. Empty if there is more to do. */
    Optional<T> readSlice();
  }

  private record Asked(Address asker, Question question) {}

  private final Table table;
  private final Loop loop;

  /** A reader's thread removes the scan that it has finished. Only the loop does anything else. */
  private final Map<Asked, Scan<?>> underWay = new ConcurrentHashMap<>();

  private long sweptNanos;

  public Scans(Machine.Parts parts) {
    this.table = parts.table();
    this.loop = parts.loop();
    this.sweptNanos = loop.nanoTime();
  }

  /** Unless this question is being answered, reads and passes the result on, on a reader thread. */
  public <T> void read(Address asker, Question question, Supplier<T> read, Consumer<T> then) {
    readInSlices(asker, question, () -> Optional.of(read.get()), then);
  }

  /** The same for a scan that may need several slices. */
  public <T> void readInSlices(Address asker, Question question, Sliced<T> read, Consumer<T> then) {
    forgetUnwanted();
    underWay
        .computeIfAbsent(new Asked(asker, question), asked -> new Scan<>(asked, read, then))
        .askedFor();
  }

  /** A scan whose read was dropped would otherwise stay here for ever. */
  private void forgetUnwanted() {
    if (loop.nanoTime() - sweptNanos > UNWANTED_AFTER_NANOS) {
      sweptNanos = loop.nanoTime();
      underWay.values().removeIf(scan -> !scan.isWanted());
    }
  }

  private final class Scan<T> {
    private final Asked asked;
    private final Sliced<T> read;
    private final Consumer<T> then;
    private SingleRead slice = new SingleRead(table, this::readSlice);
    private long askedNanos;

    Scan(Asked asked, Sliced<T> read, Consumer<T> then) {
      this.asked = asked;
      this.read = read;
      this.then = then;
    }

    void askedFor() {
      askedNanos = loop.nanoTime();
      slice.request();
    }

    boolean isWanted() {
      return loop.nanoTime() - askedNanos <= UNWANTED_AFTER_NANOS;
    }

    private void readSlice() {
      Optional<T> result = read.readSlice();
      if (result.isPresent()) {
        underWay.remove(asked, this);
        then.accept(result.get());
      } else {
        loop.execute(this::resume);
      }
    }

    private void resume() {
      if (isWanted()) {
        slice = new SingleRead(table, this::readSlice);
        slice.request();
      } else {
        underWay.remove(asked, this);
      }
    }
  }
}
