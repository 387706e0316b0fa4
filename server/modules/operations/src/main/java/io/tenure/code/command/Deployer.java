package io.tenure.code.command;

import com.google.protobuf.ByteString;
import io.tenure.code.Bundles;
import io.tenure.code.CodeRefused;
import io.tenure.code.Deployments;
import io.tenure.code.Signer;
import io.tenure.code.local.JarBundles;
import io.tenure.wire.BundlePiece;
import io.tenure.wire.CodeReply;
import io.tenure.wire.CodeRequest;
import io.tenure.wire.DeployReport;
import io.tenure.wire.Deployment;
import io.tenure.wire.MissingPieces;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.ShapeOffer;
import io.tenure.wire.SignedBundle;
import io.tenure.wire.SignedDeployment;
import io.tenure.yjs.Yjs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Takes a deploy through its steps: upload the bundle, have the hosts load it, make it the
 * registry's deployment, and wait until no host runs an earlier one. No object is affected before
 * the third.
 */
public final class Deployer {
  private static final int PIECES_AT_ONCE = 8;

  /**
   * The deployment that is in force, the types of its newest bundle, and the hosts that loaded it.
   */
  public record Done(Deployment deployment, List<String> types, List<String> hosts) {}

  private final EdgeClient edge;
  private final Signer signer;
  private final Predicate<String> mayLack;
  private final Consumer<String> progress;
  private List<String> forgotten = List.of();

  /** {@code mayLack} says of a type with stored objects whether the new code may do without it. */
  public Deployer(
      EdgeClient edge, Signer signer, Predicate<String> mayLack, Consumer<String> progress) {
    this.edge = edge;
    this.signer = signer;
    this.mayLack = mayLack;
    this.progress = progress;
  }

  /** Takes the operator's word that these types or places hold no values of an earlier shape. */
  public Deployer forgetting(List<String> names) {
    forgotten = List.copyOf(names);
    return this;
  }

  /** Has the registry drop those shapes, without a deploy. It keeps those of the hosts' code. */
  public void forget() {
    Deployment present = present();
    DeployReport report = check(Deployments.running(present));
    ShapeOffer.Builder offer = offerWithRunningShapes(report, present.getNumber());
    report.getHostsMap().values().stream()
        .flatMap(host -> host.getTypesList().stream())
        .flatMap(it -> Stream.of(it.getShapes(), it.getRefusedShapes()))
        .distinct()
        .forEach(offer::addShapes);
    var _ = edge.send(RegistryCalls.FORGET, offer.build().toByteString());
  }

  public Deployment present() {
    return Deployments.open(
        Bundles.parse(
            SignedDeployment.parser(), edge.send(RegistryCalls.CURRENT, ByteString.EMPTY)));
  }

  public Done deploy(JarBundles.Packed packed, int percent) {
    SignedBundle bundle = signer.sign(packed.bundle());
    Deployment.Builder next = Deployments.rollOut(present(), bundle, percent);
    upload(bundle, packed);
    return activate(next, /* awaitsConfirmation= */ false);
  }

  /** A repeat of a rollback that was interrupted finishes that one, and goes back no further. */
  public Deployment rollBack() {
    Deployment present = present();
    if (isRollback(present) && lastConfirmed() < present.getNumber()) {
      progress.accept(
          "Finishing the rollback that was interrupted. To go further back, repeat the command.");
      settle(present);
      return present;
    }
    return activate(Deployments.rollBack(present), /* awaitsConfirmation= */ true).deployment();
  }

  private static boolean isRollback(Deployment deployment) {
    return deployment.getNumber() > 0 && deployment.getLastRollback() == deployment.getNumber();
  }

  private long lastConfirmed() {
    ByteString answer = edge.send(RegistryCalls.CONFIRMED, ByteString.EMPTY);
    return Bundles.parse(CodeRequest.parser(), answer).getDeployment();
  }

  private void upload(SignedBundle signed, JarBundles.Packed packed) {
    ByteString missing = edge.send(RegistryCalls.STAGE, signed.toByteString());
    Bundles.parse(MissingPieces.parser(), missing).getIndexesList().stream()
        .map(
            index ->
                BundlePiece.newBuilder()
                    .setSha256(packed.bundle().getSha256())
                    .setIndex(index)
                    .setContent(Bundles.pieceOf(packed.content(), index))
                    .build())
        .gather(
            Gatherers.mapConcurrent(
                PIECES_AT_ONCE, piece -> edge.send(RegistryCalls.PUT, piece.toByteString())))
        .forEach(_ -> {});
    progress.accept(
        "Stored %s, of %d bytes.".formatted(Bundles.nameOf(signed), packed.content().size()));
  }

  private Done activate(Deployment.Builder next, boolean awaitsConfirmation) {
    DeployReport report = check(Deployments.running(next.build()));
    List<String> types = commonTo(typesByHost(report, List::getLast));
    next.clearOwnTypes();
    if (Bundles.isOwnJars(next.getBase())) {
      List<List<String>> own = typesByHost(report, List::getFirst);
      if (next.getPercent() > 0 && own.size() > 1) {
        throw new CodeRefused(
            "the hosts' --app jars have different types, so they would disagree on which names keep the old code. Deploy one version to all names first");
      }
      requireOwnJars(report);
      next.addAllOwnTypes(commonTo(own));
    }
    requireStoredTypes(report, types);
    next.setCluster(report.getCluster())
        .setNumber(Math.max(next.getReplaces(), report.getHighestMark()) + 1);
    Deployment deployment = next.setLastRollback(awaitsConfirmation ? next.getNumber() : 0).build();
    try {
      deployment = store(deployment, offerFor(deployment, report));
      settle(deployment);
    } catch (EdgeClient.NoAnswer e) {
      throw new EdgeClient.NoAnswer(
          "%s. Deployment %d may have begun, and would then spread by itself. ./tenure deploy --wait names the present one, and waits for it"
              .formatted(e.getMessage(), deployment.getNumber()));
    }
    return new Done(deployment, types, report.getHostsMap().keySet().stream().sorted().toList());
  }

  /** During a rollout the earlier code goes on writing, also to places that are empty so far. */
  private ShapeOffer offerFor(Deployment deployment, DeployReport report) {
    ShapeOffer.Builder offer = offerWithRunningShapes(report, deployment.getReplaces());
    List<CodeReply.Types> found =
        report.getHostsMap().values().stream().map(host -> host.getTypesList().getLast()).toList();
    found.stream().map(CodeReply.Types::getShapes).distinct().forEach(offer::addShapes);
    found.stream()
        .flatMap(it -> it.getMigrationsList().stream())
        .distinct()
        .forEach(offer::addMigrations);
    found.stream()
        .flatMap(it -> it.getRunningMigrationsList().stream())
        .distinct()
        .forEach(offer::addRunningMigrations);
    offer.setIsForDevelopment(found.stream().allMatch(CodeReply.Types::getIsForDevelopment));
    return (deployment.getPercent() == 0 ? offer.setStored(report.getStored()) : offer).build();
  }

  /** A host that is behind may have code whose shapes have been forgotten since. */
  private ShapeOffer.Builder offerWithRunningShapes(DeployReport report, long present) {
    List<List<ByteString>> byHost =
        report.getHostsMap().values().stream()
            .filter(host -> host.getDeployment() == present)
            .map(host -> host.getTypesList().getLast().getRunningShapesList())
            .filter(shapes -> !shapes.isEmpty())
            .toList();
    return ShapeOffer.newBuilder()
        .addAllForgotten(forgotten)
        .addAllRunningShapes(byHost.stream().flatMap(List::stream).distinct().toList())
        .setHasAllRunningShapes(
            byHost.size() == report.getHostsCount() + report.getSilentHostsCount());
  }

  /** A host without --app serves a deployed bundle, and would stop if the hosts' own jars ran. */
  private void requireOwnJars(DeployReport report) {
    List<String> lacking =
        new TreeMap<>(report.getHostsMap())
            .entrySet().stream()
                .filter(host -> host.getValue().getTypes(0).getNamesCount() == 0)
                .map(Map.Entry::getKey)
                .toList();
    if (!lacking.isEmpty()
        && lacking.size() < report.getHostsCount()
        && !Bundles.isOwnJars(present().getBase())) {
      throw new CodeRefused(
          "this would run the jars of --app, and the hosts %s have none. Deploy those jars instead, or start these hosts with them"
              .formatted(lacking));
    }
  }

  /**
   * The different lists of types that hosts have found in one bundle. Only the jars of --app can
   * differ. A host that has none does not count, because it serves nothing while they run.
   */
  private static List<List<String>> typesByHost(
      DeployReport report, Function<List<CodeReply.Types>, CodeReply.Types> bundle) {
    return report.getHostsMap().values().stream()
        .map(host -> List.copyOf(bundle.apply(host.getTypesList()).getNamesList()))
        .filter(names -> !names.isEmpty())
        .distinct()
        .toList();
  }

  private static List<String> commonTo(List<List<String>> lists) {
    return lists.stream()
        .reduce((some, others) -> some.stream().filter(others::contains).toList())
        .orElse(List.of());
  }

  /**
   * Returns the deployment that is now stored. That is another's if it has come in between with the
   * very same code, as {@code dev} does when this command has built the project that it watches.
   */
  private Deployment store(Deployment wanted, ShapeOffer shapes) {
    try {
      SignedDeployment signed = signer.sign(wanted).toBuilder().setShapes(shapes).build();
      var _ = edge.send(RegistryCalls.ACTIVATE, signed.toByteString());
      return wanted;
    } catch (CodeRefused e) {
      Deployment other = present();
      if (other.getNumber() == wanted.getReplaces()
          || other.getPercent() != wanted.getPercent()
          || !Deployments.running(other).equals(Deployments.running(wanted))) {
        throw e;
      }
      return other;
    }
  }

  /** Returns once every host that answers, and at least one, has loaded the bundles. */
  private DeployReport check(List<SignedBundle> bundles) {
    while (true) {
      DeployReport report = ask("check", CodeRequest.newBuilder().addAllBundles(bundles));
      List<String> loading = new ArrayList<>();
      new TreeMap<>(report.getHostsMap())
          .forEach(
              (host, reply) -> {
                if (!reply.getRefusal().isEmpty()) {
                  throw new CodeRefused(host + ": " + reply.getRefusal());
                } else if (reply.getTypesCount() == 0) {
                  loading.add(host);
                }
              });
      if (!report.getObstacle().isEmpty()) {
        edge.pauseFor(report.getObstacle());
      } else if (!loading.isEmpty()) {
        edge.pauseFor("these hosts are still loading the code: " + loading);
      } else if (report.getHostsCount() == 0) {
        edge.pauseFor("no host answers");
      } else {
        progress.accept("Loaded on %d hosts.".formatted(report.getHostsCount()));
        if (report.getSilentHostsCount() > 0) {
          progress.accept(
              "These hosts do not answer, and will fetch the code before they serve again: "
                  + String.join(", ", report.getSilentHostsList()));
        }
        return report;
      }
    }
  }

  private void requireStoredTypes(DeployReport report, List<String> types) {
    List<String> lacking =
        report.getStored().getTypesList().stream()
            .filter(type -> !type.startsWith(".") && !type.equals(Yjs.TYPE))
            .filter(type -> !types.contains(type) && !mayLack.test(type))
            .toList();
    if (!lacking.isEmpty()) {
      throw new CodeRefused(
          "the code lacks the types %s, which have stored objects, messages or effects. If you renamed a class, give it @TypeName(\"%s\"). To leave those objects unreachable, give --without %s"
              .formatted(lacking, lacking.getFirst(), String.join(",", lacking)));
    }
  }

  /** Returns once no later call can run an earlier deployment. */
  public void settle(Deployment deployment) {
    CodeRequest.Builder request = CodeRequest.newBuilder().setDeployment(deployment.getNumber());
    String obstacle = ask("settle", request).getObstacle();
    while (!obstacle.isEmpty()) {
      edge.pauseFor(obstacle);
      obstacle = ask("settle", request).getObstacle();
    }
    if (isRollback(deployment)) {
      confirm(request.build());
    }
  }

  /** This never fails, since the registry may have taken it, and a repeat would then go further. */
  private void confirm(CodeRequest rollback) {
    try {
      var _ = edge.send(RegistryCalls.CONFIRM, rollback.toByteString());
    } catch (EdgeClient.NoAnswer | CodeRefused e) {
      progress.accept(
          "The rollback is complete, but the cluster may not have noted that: %s. If it has not, the next --rollback only notes it, and says so."
              .formatted(e.getMessage()));
    }
  }

  private DeployReport ask(String step, CodeRequest.Builder request) {
    return Bundles.parse(DeployReport.parser(), edge.send(step, request.build().toByteString()));
  }
}
