package io.tenure.admin;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command line of {@code ./tenure init}. */
@Command(
    name = "init",
    description = {
      "Founds a new cluster, and prints its id. Start the three coordinators first.",
      "Run it once, by hand: never from a manifest, a unit or a start script. If it is cut short,"
          + " run it again."
    },
    footer = "Exits with 1, and changes nothing, if a seed is silent or knows a cluster.")
public final class InitCommand implements Callable<Integer> {
  @Mixin private Contact contact;

  @Option(
      names = "--patience",
      paramLabel = "TIME",
      defaultValue = "15s",
      description = "Wait so long for nodes that are still starting. Default: ${DEFAULT-VALUE}.")
  private Duration patience;

  @Override
  public Integer call() throws InterruptedException {
    try {
      Founder.Cluster cluster =
          new Founder(List.of(contact), /* isForRestore= */ false).found(patience);
      if (!cluster.isNew()) {
        return fail("the cluster %s exists already, so nothing was done".formatted(cluster.id()));
      }
      System.out.printf(
          "Founded the cluster. Give every node this option, for its next start:%n--cluster-id=%s%n",
          cluster.id());
      return 0;
    } catch (Founder.NotFounded e) {
      return fail(e.getMessage());
    }
  }

  private static int fail(String why) {
    System.err.println("tenure init: " + why);
    return 1;
  }
}
