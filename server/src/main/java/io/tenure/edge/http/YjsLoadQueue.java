package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.EventExecutor;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Lets one loop gather only a few large Yjs documents at a time. If a crowd gathered theirs side by
 * side, they would fill the loop's memory and be shed before any had finished.
 */
final class YjsLoadQueue {
  private static final int MOST_AT_ONCE = 2;
  private static final int POLL_MILLIS = 100;

  /**
   * While memory is short, those who are still reading their documents get this long to finish.
   * Then the next load starts regardless, so that clients who read slowly cannot stop all others.
   */
  private static final int MOST_POLLS = 5_000 / POLL_MILLIS;

  private static final long STALL_NANOS = SECONDS.toNanos(2);

  final Holdings holdings;

  private final EventExecutor loop;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private final Set<Runnable> running = new HashSet<>();

  /** When each client that is being sent a document last took some of it, the earliest first. */
  private final SequencedMap<Holdings.Holder, Long> readNanos = new LinkedHashMap<>();

  private boolean isScheduled;
  private int polls;

  YjsLoadQueue(EventExecutor loop, Holdings holdings) {
    this.loop = loop;
    this.holdings = holdings;
  }

  /** Runs the load when its turn comes, and never within this call. */
  void add(Runnable load) {
    waiting.add(load);
    startNextIn(0);
  }

  /** The load has ended, or is no longer wanted. */
  void remove(Runnable load) {
    waiting.remove(load);
    if (running.remove(load)) {
      startNextIn(0);
    }
  }

  /** A client has taken more of its document. One that stops is shed if others need the memory. */
  void hasRead(Holdings.Holder reader) {
    readNanos.putLast(reader, loop.ticker().nanoTime());
  }

  void forget(Holdings.Holder reader) {
    readNanos.remove(reader);
  }

  private void shedStalledReaders() {
    while (holdings.isHalfFull()
        && !readNanos.isEmpty()
        && loop.ticker().nanoTime() - readNanos.firstEntry().getValue() > STALL_NANOS) {
      readNanos.pollFirstEntry().getKey().shed();
    }
  }

  private void startNextIn(int millis) {
    if (!isScheduled) {
      isScheduled = true;
      loop.schedule(this::startNext, millis, MILLISECONDS);
    }
  }

  private void startNext() {
    isScheduled = false;
    if (waiting.isEmpty() || running.size() >= MOST_AT_ONCE) {
      return;
    }
    shedStalledReaders();
    if (holdings.isHalfFull() && polls++ < MOST_POLLS) {
      startNextIn(POLL_MILLIS);
      return;
    }
    polls = 0;
    Runnable load = waiting.removeFirst();
    running.add(load);
    startNextIn(0);
    load.run();
  }
}
