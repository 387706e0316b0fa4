package io.tenure.admin;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command line of {@code ./tenure status}. */
@Command(
    name = "status",
    sortOptions = false,
    description = "Shows a cluster's nodes and groups, and what is wrong with it.",
    footer = "Exits with 1 if no node answers.")
public final class StatusCommand implements Callable<Integer> {
  @Option(names = "--all", description = "Lists every node and group, however many there are.")
  boolean all;

  @Option(names = "--json", description = "Prints /v1/admin/status as it is.")
  boolean json;

  @Mixin private Contact contact;

  @Override
  public Integer call() throws InterruptedException {
    try {
      System.out.println(
          json ? contact.statusJson() : new StatusText(contact.status(), all).text());
      return 0;
    } catch (Contact.Failure e) {
      System.err.println("tenure status: " + e.getMessage());
      return 1;
    }
  }
}
