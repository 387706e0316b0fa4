package io.tenure.host.outbox;

import com.google.protobuf.ByteString;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Violation;
import io.tenure.runtime.outgoing.EffectSteps;
import io.tenure.wire.Reply;
import io.tenure.wire.SavedStep;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Finds and saves the steps of one run of an effect, in turns that run none of the object's code.
 * The run hears of such a turn only once it has passed the output gate. So it never goes on from a
 * result that a later owner could lack, and a replaced owner's run never goes on at all.
 *
 * <p>One turn is under way at a time, and serves the requests that have gathered, in their order.
 * Apart from the methods of {@link EffectSteps}, this belongs to the object's loop.
 */
final class RunSteps implements EffectSteps {
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** For results that are not durable yet. */
  private static final int BUDGET_BYTES = 1 << 20;

  private static final int STEP_OVERHEAD_BYTES = 1024;

  /** What a turn has loaded cannot be evicted until it has run. */
  private static final int MOST_FINDS_PER_TURN = 8;

  /** The result is null for a request to find the step. */
  private record Request(
      String name, ByteString result, CompletableFuture<Optional<ByteString>> answer) {
    int costBytes() {
      return result == null ? 0 : Math.min(result.size() + STEP_OVERHEAD_BYTES, BUDGET_BYTES);
    }
  }

  private final OutboxDispatcher outbox;
  private final long effect;
  private final Runnable onSaved;
  private final Semaphore budget = new Semaphore(BUDGET_BYTES, /* fair= */ true);
  private final ArrayDeque<Request> waiting = new ArrayDeque<>(1);

  /** Those of the results that wait. */
  private final Set<String> namesToSave = new HashSet<>(0);

  /** Null until a turn has read them. It includes the steps that are being saved. */
  private Map<String, Integer> indexByName;

  private long resultBytes;

  /** Null unless one is under way. */
  private StepsTurn turn;

  private boolean isOver;

  RunSteps(OutboxDispatcher outbox, long effect, Runnable onSaved) {
    this.outbox = outbox;
    this.effect = effect;
    this.onSaved = onSaved;
  }

  @Override
  public CompletableFuture<Optional<ByteString>> find(String name) {
    return submit(new Request(name, null, new CompletableFuture<>()));
  }

  @Override
  public CompletableFuture<?> save(String name, ByteString result) throws InterruptedException {
    var request = new Request(name, result, new CompletableFuture<>());
    budget.acquire(request.costBytes());
    return submit(request);
  }

  private CompletableFuture<Optional<ByteString>> submit(Request request) {
    outbox.context.loop().execute(() -> take(request));
    return request.answer;
  }

  /** A new step begins at once, although others are being saved. */
  private void take(Request request) {
    if (request.result != null) {
      namesToSave.add(request.name);
    } else if (!isOver && isKnownToBeNew(request.name)) {
      request.answer.complete(Optional.empty());
      return;
    }
    waiting.add(request);
    serve();
  }

  private boolean isKnownToBeNew(String name) {
    return indexByName != null
        && indexByName.size() < MOST_STEPS
        && !indexByName.containsKey(name)
        && !namesToSave.contains(name);
  }

  /** The run no longer counts. Its effect may leave the outbox next, so nothing more is written. */
  void stop() {
    isOver = true;
    if (turn != null) {
      turn.parts.forEach(part -> waiting.add(part.request));
      turn = null;
    }
    serve();
  }

  private void serve() {
    while (isOver && !waiting.isEmpty()) {
      Request request = waiting.remove();
      budget.release(request.costBytes());
      request.answer.cancel(false);
    }
    if (turn != null || waiting.isEmpty()) {
      return;
    }
    List<Part> parts = indexByName == null ? List.of() : takeParts();
    if (indexByName == null || !parts.isEmpty()) {
      turn = new StepsTurn(parts);
      // The events that a step has emitted are never emitted again once it is saved.
      outbox.afterBookkeeping(turn::enqueue);
    }
  }

  /** Answers the first requests that need no turn, and returns the work for the others. */
  private List<Part> takeParts() {
    List<Part> parts = new ArrayList<>();
    int durableSteps = indexByName.size();
    for (int finds = 0; finds < MOST_FINDS_PER_TURN && !waiting.isEmpty(); ) {
      Integer index = indexByName.get(waiting.element().name);
      if (index != null && index >= durableSteps) {
        // It asks for a step that this very turn will save.
        break;
      }
      Request request = waiting.remove();
      if (request.result != null) {
        namesToSave.remove(request.name);
      }
      int addedBytes = request.result == null ? 0 : request.result.size();
      if (index != null) {
        // A step keeps its first result, even if it is saved again.
        finds++;
        parts.add(new Part(request, index, /* isNew= */ false));
      } else if (indexByName.size() >= MOST_STEPS || resultBytes + addedBytes > MOST_BYTES) {
        budget.release(request.costBytes());
        request.answer.completeExceptionally(
            new Violation(
                "an effect may save at most %d steps, with %d MiB of results; '%s' is beyond that"
                    .formatted(MOST_STEPS, MOST_BYTES >> 20, Limits.shorten(request.name))));
      } else if (request.result == null) {
        request.answer.complete(Optional.empty());
      } else {
        parts.add(new Part(request, indexByName.size(), /* isNew= */ true));
        indexByName.put(request.name, indexByName.size());
        resultBytes += addedBytes;
      }
    }
    return parts;
  }

  private record Part(Request request, int index, boolean isNew) {}

  private final class StepsTurn implements TurnPlan {
    final List<Part> parts;
    private List<SavedStep> saved;
    private List<ByteString> results;

    StepsTurn(List<Part> parts) {
      this.parts = parts;
    }

    void enqueue() {
      if (!isOver) {
        outbox.enqueue("outbox()", this, this::ended);
      }
    }

    @Override
    public Reply.Builder prepare(Turn on) {
      if (!isOver) {
        var rows = new StepRows(on, effect);
        saved = indexByName == null ? rows.all() : List.of();
        results =
            parts.stream()
                .map(part -> part.isNew ? part.request.result : rows.resultOf(part.index))
                .toList();
        parts.stream()
            .filter(Part::isNew)
            .forEach(part -> rows.put(part.index, part.request.name, part.request.result));
      }
      return Reply.newBuilder().setStatus(Status.OK);
    }

    private void ended(Reply.Builder reply) {
      if (isOver) {
        return;
      } else if (reply.getStatus() != Status.OK) {
        outbox.context.loop().after(PAUSE.toNanos(), this::enqueue);
        return;
      }
      indexByName = indexByName != null ? indexByName : new HashMap<>();
      for (SavedStep step : saved) {
        indexByName.put(step.getName(), indexByName.size());
        resultBytes += step.getResultBytes();
      }
      if (parts.stream().anyMatch(Part::isNew)) {
        onSaved.run();
      }
      for (int i = 0; i < parts.size(); i++) {
        Request request = parts.get(i).request;
        budget.release(request.costBytes());
        request.answer.complete(Optional.of(results.get(i)));
      }
      turn = null;
      serve();
    }
  }
}
