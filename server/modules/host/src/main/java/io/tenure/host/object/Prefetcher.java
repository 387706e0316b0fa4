package io.tenure.host.object;

import com.google.protobuf.ByteString;
import io.tenure.wire.Call;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Finds the objects of some calls, and brings what their turns will need into the processor's
 * cache.
 *
 * <p>A turn on an object that has not been called lately spends most of its time waiting for
 * memory, one link of a chain after another. The processor can wait for many places at once, but
 * only if it comes across them within a few hundred instructions. So each step here does very
 * little, and is taken for all the calls before the next. Even a single call gains, since its
 * object's parts are fetched side by side. Nothing is changed.
 */
public final class Prefetcher {
  /** More calls' objects would push each other out of the processor's nearest caches. */
  public static final int MOST_TOGETHER = 64;

  /**
   * From an activation to its live object, that one's cache, its ranges, their arrays, and the
   * rows.
   */
  private static final int LINKS = 5;

  private static final int CACHE_LINE_BYTES = 64;

  /** The processor sees for itself that longer arguments are read from start to end. */
  private static final int MOST_ARGUMENT_BYTES = 8 * CACHE_LINE_BYTES;

  private final IntFunction<Activations> byShard;
  private final Activations[] tables = new Activations[MOST_TOGETHER];
  private final int[] hashes = new int[MOST_TOGETHER];

  @SuppressWarnings("unused") // Written so that the compiler cannot leave the reads out.
  private int seen;

  /** The function gives null for a shard of which this host holds nothing. */
  public Prefetcher(IntFunction<Activations> byShard) {
    this.byShard = byShard;
  }

  /** Returns the activation of each call, or null where there is none. */
  public Activation[] find(Call[] calls) {
    int count = calls.length;
    int sum = touchBodies(calls);
    for (int i = 0; i < count; i++) {
      int shard = calls[i].getShard();
      tables[i] = i > 0 && calls[i - 1].getShard() == shard ? tables[i - 1] : byShard.apply(shard);
      hashes[i] = tables[i] == null ? 0 : tables[i].hashOf(calls[i].body());
    }
    var found = new Activation[count];
    for (int i = 0; i < count; i++) {
      found[i] = tables[i] == null ? null : tables[i].firstInSlot(hashes[i]);
    }
    Arrays.fill(tables, 0, count, null);
    seen = sum + touchObjects(found);
    for (int i = 0; i < count; i++) {
      found[i] = Activations.find(found[i], hashes[i], calls[i].body());
    }
    return found;
  }

  /** Another core may have written them. */
  private static int touchBodies(Call[] calls) {
    int sum = 0;
    for (Call call : calls) {
      sum += call.body().methodAt();
    }
    for (Call call : calls) {
      sum += call.body().size();
    }
    for (Call call : calls) {
      byte[] text = call.body().text();
      sum += (text.length == 0 ? 0 : text[text.length - 1]) + touch(call.getArguments());
    }
    return sum;
  }

  private static int touch(ByteString arguments) {
    int end = Math.min(arguments.size(), MOST_ARGUMENT_BYTES);
    int sum = end == 0 ? 0 : arguments.byteAt(end - 1);
    for (int at = 0; at < end; at += CACHE_LINE_BYTES) {
      sum += arguments.byteAt(at);
    }
    return sum;
  }

  private int touchObjects(Activation[] found) {
    int sum = 0;
    for (Activation activation : found) {
      sum += activation == null ? 0 : activation.hash + activation.touchItself();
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
    return sum;
  }
}
