package io.tenure.admin;

import io.tenure.wire.InitOutcome;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Which cluster a node belongs to, and how one is founded through it. Any thread may call it. */
public interface FoundingControls {
  /** From the node's map, its disk or its options. */
  Optional<String> clusterId();

  CompletableFuture<InitOutcome> init(boolean isForRestore);
}
