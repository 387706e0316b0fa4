package io.tenure.net.detour;

import static java.util.Comparator.comparingInt;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Paces attempts to reach peers that may be dead.
 *
 * <p>A lost region and a region behind a cut look the same at first: hundreds of peers fall silent
 * together. The first must cost next to nothing, and the second needs hundreds of attempts within
 * seconds. So all attempts draw on one token bucket, which time fills slowly and successes fill
 * quickly. As in TCP's slow start, the rate doubles with every round trip while attempts succeed,
 * and stays at a few each second while they do not. Each peer also backs off by itself.
 */
public final class RetrySchedule<K> {
  static final int ATTEMPTS_PER_SECOND = 4;
  static final int BURST = 8;
  static final Duration LONGEST_PAUSE = Duration.ofSeconds(4);

  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(500);
  private static final int TOKENS_PER_SUCCESS = 2;

  /** A pause is this fraction of the time for which the attempts have been failing. */
  private static final int AGE_PER_PAUSE = 4;

  /** The number counts the earlier attempts for this key. */
  public record Attempt<K>(K key, int number) {}

  private record Entry(long sinceNanos, long dueNanos, int attempts) {}

  private final Map<K, Entry> entries = new LinkedHashMap<>();
  private double tokens = BURST;
  private long refilledNanos;

  public RetrySchedule(long nowNanos) {
    refilledNanos = nowNanos;
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Its first attempt is due at once. A key that is there already keeps its place. */
  public void add(K key, long nowNanos) {
    entries.putIfAbsent(key, new Entry(nowNanos, nowNanos, 0));
  }

  public void succeeded() {
    tokens += TOKENS_PER_SUCCESS;
  }

  /**
   * Forgets the keys that are no longer wanted, and returns the attempts to make now. Those that
   * have failed least go first, so that peers which are long dead do not delay a new one.
   */
  public List<Attempt<K>> takeDue(Predicate<K> isWanted, long nowNanos) {
    entries.keySet().removeIf(isWanted.negate());
    refill(nowNanos);
    List<Attempt<K>> due =
        entries.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue().dueNanos() >= 0)
            .map(entry -> new Attempt<>(entry.getKey(), entry.getValue().attempts()))
            .sorted(comparingInt(Attempt::number))
            .limit((long) tokens)
            .toList();
    tokens -= due.size();
    due.forEach(attempt -> postpone(attempt.key(), nowNanos));
    return due;
  }

  private void refill(long nowNanos) {
    double earned = (nowNanos - refilledNanos) / 1e9 * ATTEMPTS_PER_SECOND;
    refilledNanos = nowNanos;
    // What successes have earned drains away again, so it is not there when a region is lost later.
    tokens = tokens > BURST ? Math.max(BURST, tokens - earned) : Math.min(BURST, tokens + earned);
  }

  private void postpone(K key, long nowNanos) {
    Entry entry = entries.get(key);
    long pauseNanos =
        Math.clamp(
            (nowNanos - entry.sinceNanos()) / AGE_PER_PAUSE,
            SHORTEST_PAUSE.toNanos(),
            LONGEST_PAUSE.toNanos());
    entries.put(key, new Entry(entry.sinceNanos(), nowNanos + pauseNanos, entry.attempts() + 1));
  }
}
