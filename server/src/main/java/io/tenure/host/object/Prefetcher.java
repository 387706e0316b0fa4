package io.tenure.host.object;

import io.tenure.wire.Call;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Brings what some calls will need into the processor's cache, before the first of them is served.
 *
 * <p>A turn on an object that has not been called lately spends most of its time waiting for
 * memory, one link of a chain after another. The processor can wait for many places at once, but
 * only if it comes across them within a few hundred instructions. So each step here does very
 * little, and is taken for all the calls before the next. Nothing is changed.
 */
public final class Prefetcher {
  private final IntFunction<Activations> byShard;

  @SuppressWarnings("unused") // Written so that the compiler cannot leave the reads out.
  private int seen;

  /** The function gives null for a shard of which this host holds nothing. */
  public Prefetcher(IntFunction<Activations> byShard) {
    this.byShard = byShard;
  }

  public void prefetch(List<Call> calls) {
    int sum = 0;
    // The calls themselves were written by another core.
    for (Call call : calls) {
      sum += call.getObject().length() + call.getKey().length() + call.getMethod().length();
      sum += call.getArguments().size();
    }
    var tables = new Activations[calls.size()];
    int[] hashes = new int[calls.size()];
    for (int i = 0; i < tables.length; i++) {
      tables[i] = byShard.apply(calls.get(i).getShard());
      hashes[i] = tables[i] == null ? 0 : tables[i].hashOf(calls.get(i).getObject());
    }
    var found = new Activation[tables.length];
    for (int i = 0; i < tables.length; i++) {
      found[i] = tables[i] == null ? null : tables[i].firstInSlot(hashes[i]);
    }
    for (Activation activation : found) {
      sum += activation == null ? 0 : activation.hash;
    }
    for (int i = 0; i < found.length; i++) {
      while (found[i] != null && found[i].hash != hashes[i]) {
        found[i] = found[i].nextInSlot;
      }
    }
    for (Activation activation : found) {
      sum += activation == null ? 0 : activation.touch();
    }
    seen = sum;
  }
}
