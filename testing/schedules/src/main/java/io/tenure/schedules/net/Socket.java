package io.tenure.schedules.net;

import io.tenure.schedules.jvm.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * One end of a connection, as a kernel keeps it. It goes on sending and receiving while its process
 * is paused, until the buffers are full.
 */
public final class Socket {
  static final int SEGMENT_BYTES = 16 << 10;

  private static final int MOST_UNSENT_BYTES = 128 << 10;

  /** The most that may be under way or unread at the other end. */
  private static final int WINDOW_BYTES = 4 << 20;

  private static final byte[] END = {};

  private final Route route;
  private final Queue<byte[]> unsent = new ArrayDeque<>();
  private final Queue<byte[]> unread = new ArrayDeque<>();
  private Socket peer;
  private Runnable onReady = () -> {};
  private int unsentBytes;
  private int outstandingBytes;
  private boolean isWaitingForRoute;
  private boolean wantsRoom;
  private boolean isClosed;
  private boolean hasEnded;

  Socket(Route route) {
    this.route = route;
  }

  void connectTo(Socket other) {
    peer = other;
    other.peer = this;
  }

  /** The task runs when there is something to read, or room to write again. It must not block. */
  public void onReady(Runnable task) {
    onReady = task;
  }

  boolean hasRoom() {
    wantsRoom = unsentBytes >= MOST_UNSENT_BYTES;
    return !wantsRoom;
  }

  public void write(byte[] segment) {
    unsent.add(segment);
    unsentBytes += segment.length;
    send();
  }

  /** Null if nothing has arrived. */
  public byte[] read() {
    byte[] segment = unread.poll();
    if (segment != null) {
      peer.acknowledged(segment);
    }
    return segment;
  }

  /** Whether the other end has closed, and all that it sent has been read. */
  public boolean hasEnded() {
    return hasEnded && unread.isEmpty();
  }

  /** What was written still goes out, however late, and then the other end is told. */
  public void close() {
    if (!isClosed) {
      isClosed = true;
      onReady = () -> {};
      while (read() != null) {}
      write(END);
    }
  }

  /** The machine has lost power: what has not left is dropped, and nobody is told. */
  void vanish() {
    isClosed = true;
    onReady = () -> {};
    unsent.clear();
  }

  /** Both ends find the connection broken at once, and what was under way is lost. */
  void reset() {
    for (Socket end : new Socket[] {this, peer}) {
      end.unsent.clear();
      end.unread.clear();
      end.hasEnded = true;
      end.onReady.run();
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  private void send() {
    while (!isWaitingForRoute && hasSegmentToSend()) {
      if (route.isFree()) {
        transmitOne();
      } else {
        isWaitingForRoute = true;
        route.awaitTurn(this::takeTurn);
      }
    }
    if (wantsRoom && hasRoom()) {
      onReady.run();
    }
  }

  private void takeTurn() {
    isWaitingForRoute = false;
    // As in TCP, small writes that have waited for the route share a segment.
    for (int bytes = 0; hasSegmentToSend() && bytes + unsent.element().length <= SEGMENT_BYTES; ) {
      bytes += unsent.element().length;
      transmitOne();
    }
    send();
  }

  private boolean hasSegmentToSend() {
    return !unsent.isEmpty() && outstandingBytes < WINDOW_BYTES;
  }

  private void transmitOne() {
    byte[] segment = unsent.remove();
    unsentBytes -= segment.length;
    outstandingBytes += segment.length;
    Scheduler.after(route.transmit(segment.length), () -> peer.arrive(segment));
  }

  private void acknowledged(byte[] segment) {
    outstandingBytes -= segment.length;
    send();
  }

  private void arrive(byte[] segment) {
    if (segment.length == 0) {
      hasEnded = true;
    } else if (!hasEnded && !isClosed) {
      unread.add(segment);
    }
    onReady.run();
  }
}
