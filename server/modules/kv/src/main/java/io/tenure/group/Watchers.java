package io.tenure.group;

import io.tenure.loop.Loop;
import io.tenure.wire.Address;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Those who have lately asked about something. They are told when it changes, so that hundreds of
 * edges need not keep asking a store that is in the middle of a failover.
 */
public final class Watchers {
  /** Well over the pause after which one who still wants to know asks again. */
  private static final long WATCH_NANOS = Duration.ofSeconds(2).toNanos();

  private final Loop loop;
  private final SequencedMap<Address, Long> askedNanos = new LinkedHashMap<>();

  public Watchers(Loop loop) {
    this.loop = loop;
  }

  public void add(Address asker) {
    forgetOld();
    askedNanos.putLast(asker, loop.nanoTime());
  }

  public List<Address> all() {
    forgetOld();
    return List.copyOf(askedNanos.keySet());
  }

  private void forgetOld() {
    long nowNanos = loop.nanoTime();
    while (!askedNanos.isEmpty() && nowNanos - askedNanos.firstEntry().getValue() > WATCH_NANOS) {
      askedNanos.pollFirstEntry();
    }
  }
}
