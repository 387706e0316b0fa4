package io.tenure.code;

import io.tenure.wire.Bundle;
import io.tenure.wire.Deployment;
import io.tenure.wire.Hashes;
import io.tenure.wire.SignedBundle;
import io.tenure.wire.SignedDeployment;
import java.util.List;
import java.util.stream.Stream;

/** Says which version a deployment gives to a name, and makes each deployment from the last. */
public final class Deployments {
  public static final int ALL_NAMES = 100;

  /** So many rollbacks in a row are possible. The registry deletes all other bundles. */
  static final int MOST_EARLIER = 5;

  /** Keeps the choice of names independent of their shards and hosts. */
  private static final long ROLLOUT_SALT = 0x726f6c6c6f7574L;

  private Deployments() {}

  /** This does not check the signature. */
  public static Deployment open(SignedDeployment signed) {
    return Bundles.parse(Deployment.parser(), signed.getDeployment());
  }

  /** A name that is among some percentage is among every higher one, in every rollout. */
  public static boolean isAmong(int percent, String object) {
    return percent > 0
        && Math.floorMod(Hashes.mix(Hashes.of(object) ^ ROLLOUT_SALT), ALL_NAMES) < percent;
  }

  /** The base, and then the candidate if there is one. */
  public static List<SignedBundle> running(Deployment deployment) {
    return deployment.getPercent() == 0
        ? List.of(deployment.getBase())
        : List.of(deployment.getBase(), deployment.getCandidate());
  }

  /** All the bundles that the registry has to keep for it. */
  static List<Bundle> kept(Deployment deployment) {
    return Stream.concat(running(deployment).stream(), deployment.getEarlierList().stream())
        .filter(it -> !Bundles.isOwnJars(it))
        .map(Bundles::open)
        .toList();
  }

  /** Gives the bundle to this percentage of the names. The result still lacks its number. */
  public static Deployment.Builder rollOut(Deployment present, SignedBundle bundle, int percent) {
    Deployment.Builder next = present.toBuilder().setReplaces(present.getNumber());
    if (percent < present.getPercent()) {
      throw new CodeRefused(
          "%d%% of the names run %s already, and some of them would go back to older code. Give at least --percent %d, or --rollback first"
              .formatted(
                  present.getPercent(),
                  Bundles.nameOf(present.getCandidate()),
                  present.getPercent()));
    } else if (percent < ALL_NAMES) {
      return next.setCandidate(bundle).setPercent(percent);
    } else if (!bundle.getBundle().equals(present.getBase().getBundle())) {
      next.clearEarlier().addEarlier(present.getBase());
      present.getEarlierList().stream().limit(MOST_EARLIER - 1).forEach(next::addEarlier);
    }
    return next.setBase(bundle).clearCandidate().clearPercent();
  }

  /** Ends a rollout, or else returns to the base before the present one. */
  public static Deployment.Builder rollBack(Deployment present) {
    Deployment.Builder next = present.toBuilder().setReplaces(present.getNumber());
    if (present.getPercent() > 0) {
      return next.clearCandidate().clearPercent();
    } else if (present.getEarlierCount() == 0) {
      throw new CodeRefused("the cluster has no earlier version to go back to");
    }
    return next.setBase(present.getEarlier(0)).removeEarlier(0);
  }

  public static String describe(Deployment deployment) {
    String base =
        "deployment %d: %s".formatted(deployment.getNumber(), Bundles.nameOf(deployment.getBase()));
    return deployment.getPercent() == 0
        ? base
        : "%s, and %s for %d%% of the names"
            .formatted(base, Bundles.nameOf(deployment.getCandidate()), deployment.getPercent());
  }
}
