package io.tenure.simulation;

import com.google.protobuf.ByteString;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.loop.Loop;
import java.util.Arrays;
import java.util.List;

/**
 * One call as its client saw it. A retry under the same key is another attempt with the same mark.
 */
final class Attempt {
  /** A read has no mark. */
  static final long READ = 0;

  final String object;
  final long mark;
  final String key;
  final ByteString arguments;
  final long startStep;

  /** Null until the edge answers, which it never does if it is killed. */
  Result result;

  long endStep = Long.MAX_VALUE;
  long startNanos;
  long endNanos;

  /** The process of the edge that took it, or null if none did. */
  Loop process;

  Runnable onAnswer = () -> {};

  private long length = -1;

  Attempt(String object, long mark, String key, ByteString arguments, long startStep) {
    this.object = object;
    this.mark = mark;
    this.key = key;
    this.arguments = arguments;
    this.startStep = startStep;
  }

  boolean isRead() {
    return mark == READ;
  }

  String method() {
    return isRead() ? "read" : "append";
  }

  boolean succeeded() {
    return result != null && result.code() == Code.OK;
  }

  boolean mayHaveApplied() {
    return result == null || succeeded() || result.mayHaveApplied();
  }

  /** The tape's length just after this call. */
  long length() {
    if (length < 0) {
      length = isRead() ? marksRead().size() : Long.parseLong(result.value().toStringUtf8());
    }
    return length;
  }

  List<Long> marksRead() {
    return Arrays.stream(result.value().toStringUtf8().split("[^0-9]+", -1))
        .filter(digits -> !digits.isEmpty())
        .map(Long::valueOf)
        .toList();
  }

  @Override
  public String toString() {
    String answer =
        result == null
            ? "no answer"
            : "%s %s from %s at epoch %d"
                .formatted(
                    result.code(), result.value().toStringUtf8(), result.owner(), result.epoch());
    return "%s %s(%d) key '%s', steps %d..%d: %s"
        .formatted(object, method(), mark, key, startStep, endStep, answer);
  }
}
