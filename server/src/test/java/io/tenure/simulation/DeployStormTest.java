package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Runs {@link DeployStorm}. {@code -Dseeds=N} takes more seeds, and {@code -Dseed=N} replays one.
 */
class DeployStormTest {
  @Test
  void underAnyFaults_noObjectGoesBackAndAFinishedDeployIsInForce() {
    long first = Long.getLong("seed", 1);
    long last = Long.getLong("seed", Long.getLong("seeds", 60));

    long deploys = LongStream.rangeClosed(first, last).parallel().map(DeployStorm::run).sum();

    System.out.println(deploys + " deploys");
    assertThat(deploys).isGreaterThan(2 * (last - first));
  }

  @Test
  void aNewShardNeverGetsALeader_aDeployFinishes() {
    assertThat(DeployStorm.deployBesideAnUnfoundedShard()).isOne();
  }
}
