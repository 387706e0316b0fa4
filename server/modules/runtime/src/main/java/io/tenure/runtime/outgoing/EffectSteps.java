package io.tenure.runtime.outgoing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Violation;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * The saved steps of an effect, as one of its runs sees them. Any thread may use this. An answer is
 * cancelled if the run is stopped first, and fails with a {@link Violation} beyond the limits.
 */
public interface EffectSteps {
  int MOST_STEPS = 10_000;
  int MOST_BYTES = 64 << 20;
  int MOST_NAME_BYTES = 256;

  /** Answers with the step's result if that is durable, or else with nothing. */
  CompletableFuture<Optional<ByteString>> find(String name);

  /** Answers once the result is durable. It waits while many others are not. */
  CompletableFuture<?> save(String name, ByteString result) throws InterruptedException;

  static String checkedName(String name) {
    if (!UTF_8.newEncoder().canEncode(name) || name.getBytes(UTF_8).length > MOST_NAME_BYTES) {
      throw new Violation(
          "a step's name must be text of at most %d bytes: %s"
              .formatted(MOST_NAME_BYTES, Limits.shorten(name)));
    }
    return name;
  }

  static <T> T await(CompletableFuture<T> answer) throws InterruptedException {
    try {
      return answer.get();
    } catch (CancellationException _) {
      throw new InterruptedException("this run of the effect is over");
    } catch (ExecutionException e) {
      throw new Violation(e.getCause().getMessage());
    }
  }
}
