package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.EffectSteps;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Saves an effect's events and steps on its own thread, because no other runs the host's loop. */
record SavingProgress(EffectRun.Progress host, LocalCluster cluster)
    implements EffectRun.Progress, EffectSteps {
  @Override
  public void emit(ByteString json) throws InterruptedException {
    host.emit(json);
    cluster.loop.runUntilIdle();
  }

  @Override
  public CompletableFuture<Boolean> write(ByteString bytes) {
    return awaited(host.write(bytes));
  }

  @Override
  public void startsAgain() {
    host.startsAgain();
  }

  @Override
  public EffectSteps steps() {
    return this;
  }

  @Override
  public CompletableFuture<Optional<ByteString>> find(String name) {
    return awaited(host.steps().find(name));
  }

  @Override
  public CompletableFuture<?> save(String name, ByteString result) throws InterruptedException {
    return awaited(host.steps().save(name, result));
  }

  private <T> CompletableFuture<T> awaited(CompletableFuture<T> answer) {
    synchronized (cluster.loop) {
      cluster.await(answer::isDone);
    }
    return answer;
  }
}
