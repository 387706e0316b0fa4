package io.tenure.host.object;

import io.tenure.flow.Limiter;
import java.util.HashMap;
import java.util.Map;

/**
 * Predicts how much a turn will write or return, from the last turns of the same method. Only
 * methods whose output has lately been large are remembered, and most hosts have none.
 */
public final class OutputSizes {
  private final Map<String, Integer> largeBytesByKind = new HashMap<>();

  /** Returns 0 unless it is expected to be large. */
  public int expectedBytes(Request request) {
    return largeBytesByKind.isEmpty() ? 0 : largeBytesByKind.getOrDefault(request.kind(), 0);
  }

  /** Each small output halves the prediction. */
  public void record(Request request, int outputBytes) {
    int predictedBytes = Math.max(outputBytes, expectedBytes(request) / 2);
    if (predictedBytes > Limiter.SMALL_BYTES) {
      largeBytesByKind.put(request.kind(), predictedBytes);
    } else if (!largeBytesByKind.isEmpty()) {
      largeBytesByKind.remove(request.kind());
    }
  }
}
