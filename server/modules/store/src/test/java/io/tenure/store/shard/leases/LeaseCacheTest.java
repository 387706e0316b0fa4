package io.tenure.store.shard.leases;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.store.shard.rows.LeaseKey;
import io.tenure.wire.Hashes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaseCacheTest {
  private long mostBytes = 100_000;
  private final LeaseCache cache = new LeaseCache(() -> mostBytes);

  @Test
  void rowsOfAllSizesReplaceEachOther_aHitIsAlwaysTheLatestValue() {
    var random = new Random(1);
    Map<Integer, byte[]> latest = new HashMap<>();
    int hits = 0;
    for (int i = 0; i < 50_000; i++) {
      int written = random.nextInt(3000);
      byte[] value = new byte[random.nextInt(40)];
      random.nextBytes(value);
      put(key(written), value);
      latest.put(written, value);

      int read = random.nextInt(3000);
      byte[] found = get(key(read));
      if (found != null) {
        hits++;
        assertThat(found).isEqualTo(latest.get(read));
      }
    }
    assertThat(hits).isGreaterThan(10_000);
  }

  @Test
  void manyRowsPassThrough_itStaysBounded_andKeepsTheOneInUse() {
    mostBytes = 1024 * 68; // What these rows take at the least.
    put(key(-1), key(-1));
    for (int i = 0; i < 10_000; i++) {
      put(key(i), key(i));
      assertThat(get(key(-1))).isNotNull();
    }

    assertThat(keptOf(10_000)).isBetween(1000L, 1024L);
  }

  @Test
  void rowsBecomeLarge_fewerAreKept() {
    IntStream.range(0, 1000).forEach(i -> put(key(i), new byte[1]));
    IntStream.range(0, 1000).forEach(i -> put(key(i), new byte[1000]));

    assertThat(keptOf(1000)).isBetween(80L, 100L);
  }

  @Test
  void boundIsLowered_theNextWriteMeetsIt() {
    IntStream.range(0, 1000).forEach(i -> put(key(i), new byte[1000]));
    mostBytes = 10_000;
    put(key(0), new byte[1000]);

    assertThat(keptOf(1000)).isBetween(8L, 10L);
  }

  private long keptOf(int keys) {
    return IntStream.range(0, keys).filter(i -> get(key(i)) != null).count();
  }

  private void put(byte[] key, byte[] value) {
    cache.put(leaseKey(key), value, 0, value.length);
  }

  private byte[] get(byte[] key) {
    return cache.get(leaseKey(key));
  }

  /** Even and odd neighbours get the same hash. */
  private static LeaseKey leaseKey(byte[] name) {
    var key = new LeaseKey();
    key.set(name, 0, name.length);
    key.hash = (int) Hashes.mix(Arrays.hashCode(name));
    return key;
  }

  private static byte[] key(int number) {
    return ((number % 2 == 0 ? "Aa" : "BB") + number / 2).getBytes(UTF_8);
  }
}
