package io.tenure.code;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.wire.Bundle;
import io.tenure.wire.BundlePiece;
import io.tenure.wire.CodeRequest;
import io.tenure.wire.Deployment;
import io.tenure.wire.MissingPieces;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.ShapeOffer;
import io.tenure.wire.SignedBundle;
import io.tenure.wire.SignedDeployment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The type of the one object that stores deployed code: see {@link RegistryCalls}. Since its rows
 * are an ordinary object's, they are saved in two regions, and go with moves, backups and restores.
 *
 * <p>It keeps the present deployment, the bundles which that names, and one further bundle that is
 * being uploaded. A piece is taken only if it has the hash that the deployer signed, so a stored
 * bundle never changes. It also keeps the {@link RecordedShapes} and the {@link
 * RecordedMigrations}.
 */
public final class Registry implements ObjectType {
  /** The key of the row that has the {@link RecordedShapes}. */
  public static final ByteString SHAPES = RecordedShapes.ROW;

  /** The key of the row that has the {@link RecordedMigrations}. */
  public static final ByteString MIGRATIONS = RecordedMigrations.ROW;

  private static final Set<String> READS =
      Set.of(RegistryCalls.CURRENT, RegistryCalls.PIECE, RegistryCalls.CONFIRMED);
  private static final Set<String> METHODS =
      Set.of(
          RegistryCalls.CURRENT,
          RegistryCalls.PIECE,
          RegistryCalls.STAGE,
          RegistryCalls.PUT,
          RegistryCalls.ACTIVATE,
          RegistryCalls.ADMIT,
          RegistryCalls.FORGET,
          RegistryCalls.CONFIRM,
          RegistryCalls.CONFIRMED);

  private static final ByteString DEPLOYMENT = ByteString.copyFromUtf8("deployment");
  private static final ByteString STAGED = ByteString.copyFromUtf8("staged");
  private static final ByteString CONFIRMED = ByteString.copyFromUtf8("confirmed");

  /** These two are followed by the bundle's hash and the piece's index. */
  private static final ByteString CONTENT = ByteString.copyFromUtf8("~content");

  /** An empty row for each piece, by which missing ones are found without loading the others. */
  private static final ByteString RECEIPT = ByteString.copyFromUtf8("receipt");

  private final DeployTrust trust;
  private final Supplier<String> cluster;

  public Registry(DeployTrust trust, Supplier<String> cluster) {
    this.trust = trust;
    this.cluster = cluster;
  }

  @Override
  public Set<String> methods() {
    return METHODS;
  }

  @Override
  public Set<String> readOnlyMethods() {
    return READS;
  }

  @Override
  public Optional<Outcome.BadArguments> check(String method, Arguments arguments) {
    return Optional.empty();
  }

  @Override
  public Instance newInstance(String object) {
    return (method, arguments, state) -> {
      try {
        return new Outcome.Returned(run(method, arguments.json(), state));
      } catch (CodeRefused e) {
        return new Outcome.Rejected(e.getMessage());
      } catch (TurnState.NotLoaded e) {
        // The host has noted what is missing, and runs the turn again.
        return new Outcome.Unavailable(e.getMessage(), /* hasCalledOut= */ false);
      }
    };
  }

  private ByteString run(String method, ByteString argument, TurnState state) {
    return switch (method) {
      case RegistryCalls.CURRENT -> row(DEPLOYMENT, state);
      case RegistryCalls.PIECE -> piece(Bundles.parse(BundlePiece.parser(), argument), state);
      case RegistryCalls.STAGE -> stage(Bundles.parse(SignedBundle.parser(), argument), state);
      case RegistryCalls.PUT -> put(Bundles.parse(BundlePiece.parser(), argument), state);
      case RegistryCalls.ACTIVATE ->
          activate(Bundles.parse(SignedDeployment.parser(), argument), state);
      case RegistryCalls.ADMIT -> admit(Bundles.parse(ShapeOffer.parser(), argument), state);
      case RegistryCalls.FORGET -> forget(Bundles.parse(ShapeOffer.parser(), argument), state);
      case RegistryCalls.CONFIRM -> confirm(argument, state);
      case RegistryCalls.CONFIRMED -> row(CONFIRMED, state);
      default -> throw new CodeRefused("the registry has no method " + method);
    };
  }

  /** The shapes of code that a deploy has replaced meanwhile must not be recorded again. */
  private static ByteString admit(ShapeOffer offer, TurnState state) {
    if (offer.getDeployment() == present(state).getNumber()) {
      new RecordedShapes(state).admitStart(offer);
      new RecordedMigrations(state).admitStart(offer);
    } else if (!offer.getIsDeployed()) {
      throw new CodeRefused("a deploy has come in between");
    }
    return ByteString.EMPTY;
  }

  private static ByteString forget(ShapeOffer offer, TurnState state) {
    var migrations = new RecordedMigrations(state);
    var shapes = new RecordedShapes(state);
    List<String> names = offer.getForgottenList();
    shapes.forget(
        names.stream().filter(it -> shapes.has(it) || !migrations.has(it)).toList(), offer);
    migrations.forget(names);
    return ByteString.EMPTY;
  }

  private static ByteString confirm(ByteString argument, TurnState state) {
    long number = Bundles.parse(CodeRequest.parser(), argument).getDeployment();
    if (number > 0 && number == present(state).getNumber()) {
      state.put(CONFIRMED, CodeRequest.newBuilder().setDeployment(number).build().toByteString());
    }
    return ByteString.EMPTY;
  }

  private static ByteString piece(BundlePiece wanted, TurnState state) {
    ByteString content = state.get(keyOf(CONTENT, wanted.getSha256(), wanted.getIndex()));
    if (content == null) {
      throw new CodeRefused(
          "the cluster no longer has this bundle. Another deploy may be under way");
    }
    return content;
  }

  private ByteString stage(SignedBundle signed, TurnState state) {
    trust.verify(signed);
    Bundle bundle = Bundles.open(signed);
    if (bundle.getSha256().size() != Bundles.HASH_BYTES
        || bundle.getPiecesCount() > Bundles.MOST_PIECES) {
      throw new CodeRefused(
          "a bundle needs a SHA-256, and may have %d MiB at most"
              .formatted(Bundles.MOST_BYTES >> 20));
    }
    List<Bundle> kept = new ArrayList<>(Deployments.kept(present(state)));
    kept.add(bundle);
    deleteAllBut(kept, List.of(staged(state)), state);
    state.put(STAGED, signed.getBundle());
    return MissingPieces.newBuilder()
        .addAllIndexes(missingOf(bundle, state))
        .build()
        .toByteString();
  }

  private static ByteString put(BundlePiece piece, TurnState state) {
    Bundle bundle = staged(state);
    int index = piece.getIndex();
    if (!bundle.getSha256().equals(piece.getSha256())) {
      throw new CodeRefused("another deploy has begun meanwhile");
    } else if (index < 0
        || index >= bundle.getPiecesCount()
        || !Bundles.sha256(piece.getContent()).equals(bundle.getPieces(index))) {
      throw new CodeRefused("piece %d is not part of the bundle".formatted(index));
    }
    state.put(keyOf(CONTENT, bundle.getSha256(), index), piece.getContent());
    state.put(keyOf(RECEIPT, bundle.getSha256(), index), ByteString.EMPTY);
    return ByteString.EMPTY;
  }

  private ByteString activate(SignedDeployment signed, TurnState state) {
    Deployment next = trust.open(signed);
    Deployment present = present(state);
    List<Bundle> kept = Deployments.kept(next);
    if (next.equals(present)) {
      return ByteString.EMPTY;
    } else if (!next.getCluster().equals(cluster.get())) {
      throw new CodeRefused("this deployment was made for another cluster");
    } else if (next.getReplaces() != present.getNumber()
        || next.getNumber() <= present.getNumber()
        || kept.stream().anyMatch(bundle -> !missingOf(bundle, state).isEmpty())) {
      throw new CodeRefused(
          "another deploy has come in between. See ./tenure status, and try again");
    }
    new RecordedShapes(state).admitDeploy(signed.getShapes());
    new RecordedMigrations(state).admitDeploy(signed.getShapes());
    deleteAllBut(kept, Deployments.kept(present), state);
    state.put(DEPLOYMENT, signed.toBuilder().clearShapes().build().toByteString());
    return ByteString.EMPTY;
  }

  private static void deleteAllBut(List<Bundle> kept, List<Bundle> stored, TurnState state) {
    for (Bundle bundle : stored) {
      ByteString hash = bundle.getSha256();
      if (!hash.isEmpty() && kept.stream().noneMatch(it -> it.getSha256().equals(hash))) {
        for (ByteString kind : List.of(CONTENT, RECEIPT)) {
          state.clear(keyOf(kind, hash, 0), keyOf(kind, hash, Bundles.MOST_PIECES));
        }
      }
    }
  }

  private static List<Integer> missingOf(Bundle bundle, TurnState state) {
    ByteString hash = bundle.getSha256();
    Set<ByteString> receipts = new HashSet<>();
    state
        .range(
            keyOf(RECEIPT, hash, 0),
            keyOf(RECEIPT, hash, Bundles.MOST_PIECES),
            Bundles.MOST_PIECES,
            /* downwards= */ false)
        .forEach(row -> receipts.add(row.getKey()));
    return IntStream.range(0, bundle.getPiecesCount())
        .filter(index -> !receipts.contains(keyOf(RECEIPT, hash, index)))
        .boxed()
        .toList();
  }

  private static Deployment present(TurnState state) {
    return Deployments.open(Bundles.parse(SignedDeployment.parser(), row(DEPLOYMENT, state)));
  }

  private static Bundle staged(TurnState state) {
    return Bundles.parse(Bundle.parser(), row(STAGED, state));
  }

  private static ByteString row(ByteString key, TurnState state) {
    return Objects.requireNonNullElse(state.get(key), ByteString.EMPTY);
  }

  private static ByteString keyOf(ByteString kind, ByteString hash, int index) {
    return kind.concat(hash)
        .concat(ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(index).array()));
  }
}
