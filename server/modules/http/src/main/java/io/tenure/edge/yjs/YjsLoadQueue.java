package io.tenure.edge.yjs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.EventExecutor;
import io.tenure.edge.metering.Holdings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Lets one loop gather only a few large Yjs documents at a time. If a crowd gathered theirs side by
 * side, they would fill the loop's memory and be shed before any had finished.
 *
 * <p>While memory is short, loads wait for those who are still reading. But if most of it is held
 * by the readers of one document, only that document's loads wait.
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

  /** With the document of each. */
  private final SequencedMap<Runnable, String> waiting = new LinkedHashMap<>();

  private final Set<Runnable> running = new HashSet<>();

  /** When each client that is being sent a document last took some of it, the earliest first. */
  private final SequencedMap<Holdings.Holder, Long> readNanos = new LinkedHashMap<>();

  private final Map<Holdings.Holder, String> documents = new HashMap<>();

  private boolean isScheduled;
  private int polls;

  YjsLoadQueue(EventExecutor loop, Holdings holdings) {
    this.loop = loop;
    this.holdings = holdings;
  }

  /** Runs the load when its turn comes, and never within this call. */
  void add(Runnable load, String document) {
    waiting.putIfAbsent(load, document);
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
  void hasRead(Holdings.Holder reader, String document) {
    documents.put(reader, document);
    readNanos.putLast(reader, loop.ticker().nanoTime());
  }

  void forget(Holdings.Holder reader) {
    readNanos.remove(reader);
    documents.remove(reader);
  }

  private void shedStalledReaders() {
    while (holdings.isHalfFull()
        && !readNanos.isEmpty()
        && loop.ticker().nanoTime() - readNanos.firstEntry().getValue() > STALL_NANOS) {
      Holdings.Holder reader = readNanos.firstEntry().getKey();
      if (holdings.spares(reader)) {
        readNanos.putLast(reader, loop.ticker().nanoTime());
      } else {
        forget(reader);
        reader.shed();
      }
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
    Optional<Runnable> bystander = holdings.isHalfFull() ? firstBystander() : Optional.empty();
    if (bystander.isPresent()) {
      start(bystander.get());
    } else if (holdings.isHalfFull() && polls++ < MOST_POLLS) {
      startNextIn(POLL_MILLIS);
    } else {
      polls = 0;
      start(waiting.firstEntry().getKey());
    }
  }

  private void start(Runnable load) {
    waiting.remove(load);
    running.add(load);
    startNextIn(0);
    load.run();
  }

  /** The first load that is not of the document which holds most of the memory, if one does. */
  private Optional<Runnable> firstBystander() {
    Map<String, Long> bytes = new HashMap<>();
    documents.forEach((reader, it) -> bytes.merge(it, holdings.bytesOf(reader), Long::sum));
    bytes.values().removeIf(held -> held <= holdings.bytes() / 2);
    return bytes.isEmpty()
        ? Optional.empty()
        : waiting.keySet().stream().filter(it -> !bytes.containsKey(waiting.get(it))).findFirst();
  }
}
