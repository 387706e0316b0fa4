package io.tenure.security;

import java.util.HashMap;
import java.util.Map;

/** Limits how many of something each holder has at once, such as an address's connections. */
public final class Quota {
  private final int mostEach;
  private final Map<Object, Integer> held = new HashMap<>();

  public Quota(int mostEach) {
    this.mostEach = mostEach;
  }

  public synchronized boolean tryAcquire(Object holder) {
    if (held.getOrDefault(holder, 0) >= mostEach) {
      return false;
    }
    held.merge(holder, 1, Integer::sum);
    return true;
  }

  public synchronized void release(Object holder) {
    held.computeIfPresent(holder, (_, count) -> count == 1 ? null : count - 1);
  }
}
