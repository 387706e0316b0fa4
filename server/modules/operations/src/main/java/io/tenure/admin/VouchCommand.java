package io.tenure.admin;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The command line of {@code ./tenure vouch}. It has no default node, unlike the others. */
@Command(
    name = "vouch",
    description = {
      "Gives your word that a restarted store's disk is the one that it last wrote to.",
      "A restarted replica waits to hear from both of its peers. Use this when one of them is gone"
          + " for good. If the disk is in fact old or empty, acknowledged writes can be lost.",
      "It also lets the last of a group's two voters go on with a third replica. The other voter"
          + " must then never come back with its disk."
    })
public final class VouchCommand implements Callable<Integer> {
  @Option(
      names = {"--node", "--url"},
      required = true,
      paramLabel = "URL",
      description = "The waiting store's HTTP address, like http://127.0.0.1:7401.")
  private URI node;

  // Lets a group go on without a silent store. Off because writes that only that store has are then
  // lost. Give it when its disk is gone for good. See journal/old-and-empty-disks.md.
  @Option(
      names = "--give-up",
      split = ",",
      paramLabel = "NODE",
      description =
          "A silent store that is gone for good. The command refuses, and lists them, until each"
              + " that it would go on without is named here.")
  private List<String> givenUp = new ArrayList<>();

  @Mixin private AdminCredentials credentials;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Override
  public Integer call() throws InterruptedException {
    try {
      JsonNode groups = Contact.at(node, credentials).vouch(givenUp);
      System.out.println(
          groups.isEmpty()
              ? "No replica on that node was waiting, so nothing has changed."
              : "These groups now go on without their silent peers: " + groups);
      return 0;
    } catch (Contact.Failure e) {
      System.err.println("tenure vouch: " + e.getMessage());
      return 1;
    }
  }
}
