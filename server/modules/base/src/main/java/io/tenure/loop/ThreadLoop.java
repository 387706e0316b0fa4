package io.tenure.loop;

/** A loop that has a thread to itself, and keeps it. Its tasks may block. */
public final class ThreadLoop extends CarriedLoop {
  public ThreadLoop(String name) {
    super(new LoopPool(name, 1));
    start(/* sockets= */ null);
  }
}
