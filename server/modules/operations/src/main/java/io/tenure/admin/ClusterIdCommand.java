package io.tenure.admin;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The command line of {@code ./tenure cluster-id}. */
@Command(
    name = "cluster-id",
    description =
        "Prints the id of a node's cluster, and nothing else. Nodes take it as --cluster-id.",
    footer = "Exits with 1 if the node knows no cluster.")
public final class ClusterIdCommand implements Callable<Integer> {
  @Mixin private Contact contact;

  @Override
  public Integer call() throws InterruptedException {
    try {
      System.out.println(
          contact
              .clusterId()
              .orElseThrow(
                  () -> new Contact.Failure("that node knows no cluster. Its /readyz says why")));
      return 0;
    } catch (Contact.Failure e) {
      System.err.println("tenure cluster-id: " + e.getMessage());
      return 1;
    }
  }
}
