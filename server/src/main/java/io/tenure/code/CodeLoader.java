package io.tenure.code;

import com.google.protobuf.ByteString;
import io.tenure.host.code.CodeVersion;
import io.tenure.wire.Bundle;
import io.tenure.wire.Deployment;
import io.tenure.wire.SignedBundle;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Turns bundles into types. The work is slow, so its results come later, on any thread. */
public interface CodeLoader {
  /** Fetches from the registry. Any thread may use it. */
  interface Pieces {
    CompletableFuture<ByteString> fetch(Bundle bundle, int index);
  }

  CodeVersion present();

  /** Loads the bundles without running them, and gives the names of each one's types. */
  CompletableFuture<List<Set<String>>> prepare(List<SignedBundle> bundles, Pieces pieces);

  /** Loads what the deployment runs, and then makes that the present version. */
  CompletableFuture<?> install(Deployment deployment, Pieces pieces);
}
