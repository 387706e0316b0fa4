package io.tenure.simulation;

/** One case of a {@link DeployStorm}, which its random faults seldom reach. */
public final class MoveAheadOfADeploy {
  private MoveAheadOfADeploy() {}

  /** Returns the version that the object runs at its new home. */
  public static int run(long seed) {
    return DeployStorm.moveAheadOfADeploy(seed);
  }
}
