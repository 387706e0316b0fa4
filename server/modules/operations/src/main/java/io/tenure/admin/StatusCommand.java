package io.tenure.admin;

import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command line of {@code ./tenure status}. */
@Command(
    name = "status",
    sortOptions = false,
    description = "Shows a cluster's nodes and groups, and what is wrong with it.",
    footer =
        "Exits with 1 if any object cannot be served, a replica is stuck, the coordinators have no quorum, or no node answers.")
public final class StatusCommand implements Callable<Integer> {
  /** A new coordinator knows within a few seconds which nodes are alive. */
  private static final int MOST_REPEATS = 5;

  // Shows the sound nodes and groups of a large cluster too. Off because they would bury what is
  // wrong. Give it to look up one of them. Not measured, and no journal entry treats it.
  @Option(names = "--all", description = "Lists every node and group, however many there are.")
  boolean all;

  // Gives the whole status in a form that programs can parse. Off because people read the usual
  // output. Give it in scripts. Not measured, and no journal entry treats it.
  @Option(names = "--json", description = "Prints /v1/admin/status as it is.")
  boolean json;

  @Mixin private Contact contact;

  @Override
  public Integer call() throws InterruptedException {
    try {
      String text = contact.statusJson();
      for (int i = 0; i < MOST_REPEATS && !Contact.parse(text).complete(); i++) {
        Thread.sleep(Duration.ofSeconds(1));
        text = contact.statusJson();
      }
      Status status = Contact.parse(text);
      System.out.println(json ? text : new StatusText(status, all).text());
      return status.ok() ? 0 : 1;
    } catch (Contact.Failure e) {
      System.err.println("tenure status: " + e.getMessage());
      return 1;
    }
  }
}
