package io.tenure.admin;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The command line of {@code ./tenure remove}. */
@Command(
    name = "remove",
    sortOptions = false,
    description = {
      "Takes a drained node, or a dead one, out of the cluster for good.",
      "A drained node then ends by itself, and a dead one's replicas are rebuilt at once. The id can"
          + " never be used again. This is refused if any group may still need the node."
    })
public final class RemoveCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NODE", description = "Its id.")
  String id;

  @Mixin private Contact contact;

  @Override
  public Integer call() throws InterruptedException {
    try {
      contact.change("DELETE", id, "");
      System.out.println(
          id + " is removed. ./tenure status lists it until nothing is left to repair.");
      return 0;
    } catch (Contact.Failure e) {
      System.err.println("tenure remove: " + e.getMessage());
      return 1;
    }
  }
}
