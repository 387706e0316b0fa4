package io.tenure.admin;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of {@code ./tenure jurisdiction}. */
@Command(
    name = "jurisdiction",
    description = "Keeps the objects whose names have a prefix within some regions.",
    subcommands = {JurisdictionCommand.Add.class, JurisdictionCommand.Extend.class})
public final class JurisdictionCommand {
  private static final Duration POLL = Duration.ofMillis(500);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  /** What both commands take. */
  static final class Wish {
    @Parameters(paramLabel = "NAME", description = "The jurisdiction's, such as eu.")
    String name;

    @Option(
        names = "--regions",
        required = true,
        paramLabel = "A,B,C",
        description = "Its regions.")
    String regions;

    @Mixin Contact contact;

    /**
     * The request is safe to repeat, so a coordinator that is changing its leader is waited for.
     */
    void send(String suffix, String moreQuery) throws Contact.Failure, InterruptedException {
      String path =
          "jurisdictions/%s%s?regions=%s%s"
              .formatted(Contact.escaped(name), suffix, Contact.escaped(regions), moreQuery);
      if (contact.clusterId().isEmpty()) {
        throw new Contact.Failure(
            "that node has joined no cluster yet. A new one needs ./tenure init first, even if it awaits a restore");
      }
      contact.sendUntilAnswered("POST", path, new byte[0]);
    }
  }

  @Command(
      name = "add",
      sortOptions = false,
      description = {
        "Declares a jurisdiction for good, brings its objects in while they serve, and clears their old copies.",
        "That goes on if this command is interrupted, and running it again waits again."
      },
      footer = "Exits with 0 once those objects lie only in its regions.")
  static final class Add implements Callable<Integer> {
    @Mixin Wish wish;

    @Option(
        names = "--prefix",
        required = true,
        paramLabel = "TEXT",
        description = "How its objects' names begin, whatever their types, such as eu/.")
    String prefix;

    @Override
    public Integer call() throws InterruptedException {
      try {
        wish.send("", "&prefix=" + Contact.escaped(prefix));
        awaitHolding();
        return 0;
      } catch (Contact.Failure e) {
        System.err.println("tenure jurisdiction add: " + e.getMessage());
        return 1;
      }
    }

    private void awaitHolding() throws Contact.Failure, InterruptedException {
      for (String said = ""; ; Thread.sleep(POLL)) {
        Optional<JurisdictionStatus> found =
            Contact.parse(wish.contact.sendUntilAnswered("GET", "status", new byte[0]))
                .jurisdictions()
                .stream()
                .filter(it -> it.name().equals(wish.name))
                .findFirst();
        if (found.isPresent() && !found.get().sentence().equals(said)) {
          said = found.get().sentence();
          System.out.println(said);
          if (found.get().holds()
              || found.get().waitingFor().equals(PurgeProgress.AWAITS_RESTORE)) {
            return;
          }
        }
      }
    }
  }

  @Command(
      name = "extend",
      sortOptions = false,
      description =
          "Adds regions to a jurisdiction, for good. Its objects may then be stored there.")
  static final class Extend implements Callable<Integer> {
    @Mixin Wish wish;

    @Override
    public Integer call() throws InterruptedException {
      try {
        wish.send("/extend", "");
        System.out.printf("Jurisdiction %s includes %s now.%n", wish.name, wish.regions);
        return 0;
      } catch (Contact.Failure e) {
        System.err.println("tenure jurisdiction extend: " + e.getMessage());
        return 1;
      }
    }
  }
}
