package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.EffectSteps;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * For a run whose owner is lost while it does its last step, or at its end if it has none. All
 * earlier steps are saved, with the events before them. So the next run both goes on from saved
 * steps, and repeats one.
 */
final class LostProgress implements EffectRun.Progress, EffectSteps {
  private record Step(List<ByteString> eventsBefore, String name, ByteString result) {}

  private final SavingProgress saving;
  private final List<ByteString> events = new ArrayList<>();

  /** It is saved only once another follows. Null at first. */
  private Step last;

  private boolean hasWritten;

  LostProgress(SavingProgress saving) {
    this.saving = saving;
  }

  @Override
  public synchronized void emit(ByteString json) {
    events.add(json);
  }

  /** Nothing is sent, and no further step saved, so that the next run writes the whole body. */
  @Override
  public synchronized CompletableFuture<Boolean> write(ByteString bytes) {
    hasWritten = true;
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public EffectSteps steps() {
    return this;
  }

  @Override
  public CompletableFuture<Optional<ByteString>> find(String name) {
    return saving.find(name);
  }

  @Override
  public synchronized CompletableFuture<?> save(String name, ByteString result)
      throws InterruptedException {
    Step earlier = last;
    last = new Step(List.copyOf(events), name, result);
    events.clear();
    if (earlier == null || hasWritten) {
      return CompletableFuture.completedFuture(null);
    }
    for (ByteString event : earlier.eventsBefore) {
      saving.emit(event);
    }
    return saving.save(earlier.name, earlier.result);
  }
}
