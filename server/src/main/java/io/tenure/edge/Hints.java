package io.tenure.edge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;

/** A bounded cache of hints, which any thread may use. */
public final class Hints {
  private final Cache<String, Hint> cache;

  public Hints(long capacity) {
    cache = Caffeine.newBuilder().maximumSize(capacity).executor(Runnable::run).build();
  }

  /** Returns null if not even the object's shard is known. */
  Hint of(String object) {
    return cache.getIfPresent(object);
  }

  /** A higher epoch beats a lower. */
  void learn(String object, Hint hint) {
    cache.asMap().merge(object, hint, (old, fresh) -> fresh.epoch() >= old.epoch() ? fresh : old);
  }

  /** Keeps the shard, and keeps any hint that has arrived since. */
  void evict(String object, Hint stale) {
    cache.asMap().replace(object, stale, Hint.homeOnly(stale.shard()));
  }
}
