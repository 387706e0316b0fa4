package io.tenure.edge.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.wire.CallBody;
import io.tenure.wire.Hashes;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * A bounded cache of hints, which any thread may use. It keeps no names. A hint is filed under its
 * <em>key</em>, which is a salted hash of its object's name in 64 bits. If two names ever shared a
 * key, one would get a wrong hint, and hosts and shards check every call's name for themselves.
 */
public final class Hints {
  /** Each table grows by itself, so that growing holds nobody up for long. */
  private static final int MOST_TABLES = 32;

  private static final int LEAST_HINTS_PER_TABLE = 16_384;

  private final long salt;
  private final HintTable[] tables;

  /** For names that nobody chooses in order to make them collide. */
  public Hints(long capacity) {
    this(capacity, 0);
  }

  /** Each hint takes 66 bytes of a full cache. Clients must not know the salt. */
  public Hints(long capacity, long salt) {
    this.salt = salt;
    int count = Integer.highestOneBit(Math.clamp(capacity / LEAST_HINTS_PER_TABLE, 1, MOST_TABLES));
    var hosts = new HostNumbers();
    tables = new HintTable[count];
    Arrays.setAll(tables, _ -> new HintTable(Math.toIntExact(capacity / count), hosts));
  }

  public long keyOf(CallBody call) {
    return keyOf(call.text(), call.methodAt());
  }

  public long keyOf(String object) {
    byte[] name = object.getBytes(UTF_8);
    return keyOf(name, name.length);
  }

  private long keyOf(byte[] name, int length) {
    long hash = Hashes.salted(salt, name, length);
    return hash == 0 ? 1 : hash;
  }

  /** Returns null if not even the object's shard is known. */
  public Hint of(long key) {
    HintTable table = tableOf(key);
    long stamp = table.lock.tryOptimisticRead();
    Hint hint = table.get(key);
    if (table.lock.validate(stamp)) {
      return hint;
    }
    stamp = table.lock.readLock();
    try {
      return table.get(key);
    } finally {
      table.lock.unlockRead(stamp);
    }
  }

  /** A higher epoch beats a lower. */
  public void learn(long key, Hint hint) {
    change(key, old -> old == null || hint.epoch() >= old.epoch() ? hint : old);
  }

  /** The object has left one shard for another. That voids any hint at the first. */
  public void forward(long key, int from, int to) {
    change(key, old -> old == null || old.shard() == from ? Hint.homeOnly(to) : old);
  }

  /** The object has never been in this shard. */
  public void forget(long key, int shard) {
    change(key, old -> old != null && old.shard() == shard ? null : old);
  }

  /** Keeps the shard, and keeps any hint that has arrived since. */
  public void evict(long key, Hint stale) {
    change(key, old -> stale.equals(old) ? Hint.homeOnly(old.shard()) : old);
  }

  /** Null stands for no hint, both before and after. */
  private void change(long key, UnaryOperator<Hint> rule) {
    HintTable table = tableOf(key);
    long stamp = table.lock.writeLock();
    try {
      Hint next = rule.apply(table.get(key));
      if (next == null) {
        table.remove(key);
      } else {
        table.put(key, next);
      }
    } finally {
      table.lock.unlockWrite(stamp);
    }
  }

  private HintTable tableOf(long key) {
    return tables[(int) key & (tables.length - 1)];
  }
}
