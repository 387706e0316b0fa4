package io.tenure.edge.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;

/** A bounded cache of hints, which any thread may use. */
public final class Hints {
  /** A hint takes about 250 bytes, and so do this many characters of a name, at worst. */
  private static final int CHARACTERS_PER_HINT = 100;

  private final Cache<String, Hint> cache;

  /** A hint with a long name counts as several. */
  public Hints(long capacity) {
    cache =
        Caffeine.newBuilder()
            .maximumWeight(capacity)
            .weigher((String object, Hint _) -> 1 + object.length() / CHARACTERS_PER_HINT)
            .executor(Runnable::run)
            .build();
  }

  /** Returns null if not even the object's shard is known. */
  public Hint of(String object) {
    return cache.getIfPresent(object);
  }

  /** A higher epoch beats a lower. */
  public void learn(String object, Hint hint) {
    cache.asMap().merge(object, hint, (old, fresh) -> fresh.epoch() >= old.epoch() ? fresh : old);
  }

  /** The object has left one shard for another. That voids any hint at the first. */
  public void forward(String object, int from, int to) {
    cache
        .asMap()
        .merge(object, Hint.homeOnly(to), (old, fresh) -> old.shard() == from ? fresh : old);
  }

  /** The object has never been in this shard. */
  public void forget(String object, int shard) {
    cache.asMap().computeIfPresent(object, (_, old) -> old.shard() == shard ? null : old);
  }

  /** Keeps the shard, and keeps any hint that has arrived since. */
  public void evict(String object, Hint stale) {
    cache
        .asMap()
        .computeIfPresent(object, (_, old) -> old.equals(stale) ? Hint.homeOnly(old.shard()) : old);
  }
}
