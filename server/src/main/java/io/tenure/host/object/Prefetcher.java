package io.tenure.host.object;

import io.tenure.wire.Call;
import java.util.function.IntFunction;

/**
 * Finds the objects of some calls, and brings what their turns will need into the processor's
 * cache.
 *
 * <p>A turn on an object that has not been called lately spends most of its time waiting for
 * memory, one link of a chain after another. The processor can wait for many places at once, but
 * only if it comes across them within a few hundred instructions. So each step here does very
 * little, and is taken for all the calls before the next. Nothing is changed.
 */
public final class Prefetcher {
  /** From an activation to its live object, that one's cache, its first range, and the rows. */
  private static final int LINKS = 4;

  private final IntFunction<Activations> byShard;

  @SuppressWarnings("unused") // Written so that the compiler cannot leave the reads out.
  private int seen;

  /** The function gives null for a shard of which this host holds nothing. */
  public Prefetcher(IntFunction<Activations> byShard) {
    this.byShard = byShard;
  }

  /** Returns the activation of each of the first so many calls, or null where there is none. */
  public Activation[] find(Call[] calls, int count) {
    var tables = new Activations[count];
    int[] hashes = new int[count];
    for (int i = 0; i < count; i++) {
      int shard = calls[i].getShard();
      tables[i] = i > 0 && calls[i - 1].getShard() == shard ? tables[i - 1] : byShard.apply(shard);
      hashes[i] = tables[i] == null ? 0 : tables[i].hashOf(calls[i].body());
    }
    var found = new Activation[count];
    for (int i = 0; i < count; i++) {
      found[i] = tables[i] == null ? null : tables[i].firstInSlot(hashes[i]);
    }
    if (count > 1) {
      prefetch(found, hashes);
    }
    for (int i = 0; i < count; i++) {
      found[i] = Activations.find(found[i], hashes[i], calls[i].body());
    }
    return found;
  }

  private void prefetch(Activation[] found, int[] hashes) {
    int sum = 0;
    for (Activation activation : found) {
      sum += activation == null ? 0 : activation.hash;
    }
    for (int i = 0; i < found.length; i++) {
      while (found[i] != null && found[i].hash != hashes[i]) {
        found[i] = found[i].nextInSlot;
      }
    }
    for (int depth = 0; depth < LINKS; depth++) {
      for (Activation activation : found) {
        sum += activation == null ? 0 : activation.touch(depth);
      }
    }
    seen = sum;
  }
}
