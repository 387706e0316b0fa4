package io.tenure.code;

import com.google.protobuf.ByteString;
import io.tenure.host.code.CodeVersion;
import io.tenure.runtime.shapes.TypeFields;
import io.tenure.wire.Bundle;
import io.tenure.wire.CodeReply;
import io.tenure.wire.Deployment;
import io.tenure.wire.ShapeOffer;
import io.tenure.wire.SignedBundle;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Turns bundles into types. The work is slow, so its results come later, on any thread. */
public interface CodeLoader {
  /** Fetches from the registry. Any thread may use it. */
  interface Pieces {
    CompletableFuture<ByteString> fetch(Bundle bundle, int index);
  }

  /** Offers shapes to the registry, and fails with its refusal. Any thread may use it. */
  interface Admission {
    CompletableFuture<?> request(ShapeOffer offer);
  }

  /** This comes before all but {@link #present}. A loader whose code has no shapes ignores it. */
  default void admitThrough(Admission admission) {}

  CodeVersion present();

  /** Describes the types of the present version. A loader whose code has no shapes has none. */
  default CompletableFuture<List<TypeFields>> fields() {
    return CompletableFuture.completedFuture(List.of());
  }

  /** Loads the bundles without running them, and describes each one's types. */
  CompletableFuture<List<CodeReply.Types>> prepare(List<SignedBundle> bundles, Pieces pieces);

  /** Loads what the deployment runs, has its shapes admitted, and makes it the present version. */
  CompletableFuture<?> install(Deployment deployment, Pieces pieces);
}
