package io.tenure.admin;

import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of {@code ./tenure drain}. */
@Command(
    name = "drain",
    sortOptions = false,
    description = {
      "Moves every replica and object off a node, and waits until that is done.",
      "The drain goes on if this command is interrupted, and running it again waits again."
    },
    footer = "Exits with 1 if the drain cannot finish, or was cancelled.")
public final class DrainCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);

  /** A hindrance may be only a peer that is restarting. */
  private static final int POLLS_BEFORE_GIVING_UP = 10;

  @Parameters(paramLabel = "NODE", description = "Its id.")
  String id;

  // Undoes a drain. Off because the command is there to begin one. Give it when a drain was a
  // mistake, or cannot finish. Not measured. Only a bug of it has an entry:
  // journal/bugs/cancelled-drain-starts-again.md.
  @Option(names = "--cancel", description = "Puts the node back into service.")
  boolean cancel;

  // Saves waiting for the drain. Off so that an exit code of 0 means that the node is empty. Give
  // it in a script that watches the status itself. Not measured, and no journal entry treats it.
  @Option(names = "--no-wait", description = "Returns once the drain has begun.")
  boolean noWait;

  @Mixin private Contact contact;

  @Override
  public Integer call() throws InterruptedException {
    try {
      contact.change(cancel ? "DELETE" : "POST", id, "/drain");
      System.out.println(id + (cancel ? " is in service again." : " is draining."));
      if (!cancel && !noWait) {
        awaitEnd();
        System.out.printf("%s is drained. To take it out for good: ./tenure remove %s%n", id, id);
      }
      return 0;
    } catch (Contact.Failure e) {
      System.err.println("tenure drain: " + e.getMessage());
      return 1;
    }
  }

  private void awaitEnd() throws Contact.Failure, InterruptedException {
    String said = "";
    int pollsUnchanged = 0;
    for (; ; Thread.sleep(POLL)) {
      Status status = contact.status();
      Status.Node node = find(status);
      if (node.is("drained")) {
        return;
      } else if (node.is("serving") && status.live()) {
        throw new Contact.Failure("the drain has been cancelled");
      }
      String left = status.live() ? leftOn(node) : "Waiting for a coordinator to answer.";
      pollsUnchanged = left.equals(said) ? pollsUnchanged + 1 : 0;
      if (pollsUnchanged == 0) {
        System.out.println(left);
        said = left;
      }
      boolean isMoving = status.groups().stream().anyMatch(group -> id.equals(group.leaving()));
      if (!node.hindrances().isEmpty() && !isMoving && pollsUnchanged >= POLLS_BEFORE_GIVING_UP) {
        throw new Contact.Failure(
            "%s. It goes on draining once that is mended; to stop that, use --cancel"
                .formatted(String.join("; ", node.hindrances())));
      }
    }
  }

  private Status.Node find(Status status) throws Contact.Failure {
    return status.nodes().stream()
        .filter(node -> node.id().equals(id) && !node.is("removed"))
        .findAny()
        .orElseThrow(() -> new Contact.Failure(id + " has been removed"));
  }

  private static String leftOn(Status.Node node) {
    return "Left: %d replicas, %d shards to host, %d objects."
        .formatted(node.replicas(), node.shards(), node.objects());
  }
}
