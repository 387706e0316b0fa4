package io.tenure.simulation;

import com.google.protobuf.ByteString;
import io.tenure.code.Bundles;
import io.tenure.code.CodeLoader;
import io.tenure.code.DeployTrust;
import io.tenure.code.Deployments;
import io.tenure.code.Registry;
import io.tenure.host.code.CodeVersion;
import io.tenure.loop.Loop;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.wire.CodeReply;
import io.tenure.wire.Deployment;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.SignedBundle;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Loads bundles that hold nothing but a number. It fetches them from the real registry, takes a
 * while, and gives each version the type {@code step}, which counts and tells of every turn.
 */
final class SimCodeLoader implements CodeLoader {
  /** Hears of each turn as it runs. A name that was never written has the count 0. */
  interface Witness {
    void ran(String object, int version, long count);
  }

  private final World world;
  private final Loop loop;
  private final Witness witness;
  private final ObjectType registry = new Registry(DeployTrust.ANYBODY, () -> "");
  private final Map<SignedBundle, ObjectType> loaded = new HashMap<>();
  private CodeVersion present;

  SimCodeLoader(World world, Loop loop, Witness witness) {
    this.world = world;
    this.loop = loop;
    this.witness = witness;
    loaded.put(SignedBundle.getDefaultInstance(), new Step(0, witness));
    use(Deployment.getDefaultInstance());
  }

  @Override
  public CodeVersion present() {
    return present;
  }

  @Override
  public CompletableFuture<List<CodeReply.Types>> prepare(
      List<SignedBundle> bundles, Pieces pieces) {
    return CompletableFuture.allOf(
            bundles.stream()
                .filter(it -> !loaded.containsKey(it))
                .map(it -> load(it, pieces))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                Collections.nCopies(
                    bundles.size(), CodeReply.Types.newBuilder().addNames("step").build()));
  }

  private CompletableFuture<?> load(SignedBundle bundle, Pieces pieces) {
    var delay = new CompletableFuture<Void>();
    loop.after(world.nanosBetween(0, world.chance(0.2) ? 3000 : 100), () -> delay.complete(null));
    return delay
        .thenCompose(_ -> pieces.fetch(Bundles.open(bundle), 0))
        .thenAccept(
            content ->
                loaded.put(bundle, new Step(Integer.parseInt(content.toStringUtf8()), witness)));
  }

  @Override
  public CompletableFuture<?> install(Deployment deployment, Pieces pieces) {
    return prepare(Deployments.running(deployment), pieces).thenRun(() -> use(deployment));
  }

  private void use(Deployment deployment) {
    present =
        new CodeVersion(
            deployment.getNumber(),
            (_, object) -> {
              boolean isAmong = Deployments.isAmong(deployment.getPercent(), object);
              return Optional.of(
                  object.equals(RegistryCalls.OBJECT)
                      ? registry
                      : loaded.get(isAmong ? deployment.getCandidate() : deployment.getBase()));
            });
  }

  /** Both methods return the version. */
  private record Step(int version, Witness witness) implements ObjectType {
    @Override
    public Set<String> methods() {
      return Set.of("add", "get");
    }

    @Override
    public Set<String> readOnlyMethods() {
      return Set.of("get");
    }

    @Override
    public Optional<Outcome.BadArguments> check(String method, Arguments arguments) {
      return Optional.empty();
    }

    @Override
    public Instance newInstance(String object) {
      return (method, _, state) -> {
        witness.ran(object, version, state.lastEvent());
        if (method.equals("add")) {
          var _ = state.emit(ByteString.copyFromUtf8("null"));
        }
        return new Outcome.Returned(ByteString.copyFromUtf8(Integer.toString(version)));
      };
    }
  }
}
