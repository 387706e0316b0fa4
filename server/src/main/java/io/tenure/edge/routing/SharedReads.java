package io.tenure.edge.routing;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.edge.Invocation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets identical reads share one call, so that a crowd costs the owner little more than one reader.
 *
 * <p>The call is begun after all of its readers came. One that is already out may have run before a
 * write that a newcomer knows of, so newcomers gather for the next. A lone read never waits.
 *
 * @param <R> a reader
 */
public final class SharedReads<R> {
  /** The longest that a read waits for company. */
  private static final long GATHER_NANOS = Duration.ofMillis(5).toNanos();

  public interface Caller<R> {
    /** Makes one call for all the readers, and runs {@code ended} when it has its answer. */
    void call(Invocation read, List<R> readers, Runnable ended);
  }

  /** The latest call of its kind that is out, and the readers who came too late for it. */
  private final class Flight implements Runnable {
    final Invocation read;
    final long begunNanos = context.nanoTime();

    /** Null while there are none. */
    List<R> latecomers;

    Flight(Invocation read) {
      this.read = read;
    }

    /** Its latecomers wait no longer. */
    @Override
    public void run() {
      follow(read, this);
    }
  }

  private final Context context;
  private final Caller<R> caller;
  private final Counter saved;
  private final Map<Invocation, Flight> flights = new HashMap<>();

  public SharedReads(Context context, Counter saved, Caller<R> caller) {
    this.context = context;
    this.saved = saved;
    this.caller = caller;
  }

  public void add(Invocation read, R reader) {
    Flight flight = flights.get(read);
    if (flight == null) {
      begin(read, List.of(reader));
      return;
    }
    if (flight.latecomers == null) {
      flight.latecomers = new ArrayList<>();
      long waitNanos = flight.begunNanos + GATHER_NANOS - context.nanoTime();
      context.loop().after(Math.max(0, waitNanos), flight);
    }
    flight.latecomers.add(reader);
  }

  /** Those who have gathered for this read wait no longer. */
  public void hurry(Invocation read) {
    follow(read, flights.get(read));
  }

  /** Forgets every reader. */
  public void clear() {
    flights.clear();
  }

  private void follow(Invocation read, Flight flight) {
    if (flights.remove(read, flight) && flight.latecomers != null) {
      begin(read, flight.latecomers);
    }
  }

  private void begin(Invocation read, List<R> readers) {
    var flight = new Flight(read);
    flights.put(read, flight);
    if (readers.size() > 1) {
      saved.increment(readers.size() - 1);
    }
    caller.call(read, readers, flight);
  }
}
