package io.tenure.bench.roofline;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Passes items on in lists, at most once in an interval. An item that comes alone goes at once. */
final class Gathering<T> {
  private final EventLoop loop;
  private final long intervalNanos;
  private final Consumer<List<T>> next;
  private List<T> gathered = new ArrayList<>();
  private long dueNanos = System.nanoTime();

  Gathering(EventLoop loop, long intervalNanos, Consumer<List<T>> next) {
    this.loop = loop;
    this.intervalNanos = intervalNanos;
    this.next = next;
  }

  void add(T item) {
    if (gathered.isEmpty()) {
      var _ = loop.schedule(this::passOn, dueNanos - System.nanoTime(), NANOSECONDS);
    }
    gathered.add(item);
  }

  private void passOn() {
    List<T> items = gathered;
    gathered = new ArrayList<>();
    dueNanos = System.nanoTime() + intervalNanos;
    next.accept(items);
  }
}
