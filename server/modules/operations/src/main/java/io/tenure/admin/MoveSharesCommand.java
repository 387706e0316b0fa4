package io.tenure.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The command line of {@code ./tenure move-shares}. */
@Command(
    name = "move-shares",
    sortOptions = false,
    description = {
      "Moves some shares of the names from one shard to another of its region, and waits.",
      "The cluster levels its shards by itself, so this is seldom needed. It goes on levelling"
          + " afterwards, but does not send these shares back for five minutes."
    })
public final class MoveSharesCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "FROM", description = "The shard that has them.")
  int from;

  @Parameters(index = "1", paramLabel = "TO", description = "The shard that is to take them.")
  int to;

  @Parameters(
      index = "2",
      paramLabel = "SHARES",
      description = "A number from 0 to 1023, or a range such as 0-63.")
  String shares;

  @Mixin private Contact contact;

  @Override
  public Integer call() throws InterruptedException {
    String path =
        "shards/%d/transfer?to=%d&shares=%s".formatted(from, to, URLEncoder.encode(shares, UTF_8));
    while (true) {
      try {
        contact.send("POST", path);
        System.out.printf("Shard %d has none of shares %s now.%n", from, shares);
        return 0;
      } catch (Contact.Failure e) {
        if (e.status != HttpURLConnection.HTTP_GATEWAY_TIMEOUT) {
          System.err.println("tenure move-shares: " + e.getMessage());
          return 1;
        }
        System.out.println("They have not all moved yet. ./tenure status shows the progress.");
      }
    }
  }
}
