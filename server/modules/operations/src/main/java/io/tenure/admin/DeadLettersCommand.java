package io.tenure.admin;

import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The command line of {@code ./tenure dead-letters}. */
@Command(
    name = "dead-letters",
    sortOptions = false,
    description = {
      "Lists, resends or discards the messages and effects that failed, and that their object had"
          + " no hook to hear of. The URL must be an edge's."
    },
    footer = {
      "",
      "Examples:",
      "  ./tenure dead-letters list",
      "  ./tenure dead-letters resend wallet/ann 7 10-25",
      "  ./tenure dead-letters discard wallet/ann --all",
      "  ./tenure dead-letters resend --all"
    })
public final class DeadLettersCommand implements Callable<Integer> {
  private static final int SHOWN_CHARS = 200;

  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "ACTION",
      description = "list (the default), resend or discard.")
  String action = "list";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TYPE/NAME",
      description = "The object that sent them. Default: every object.")
  String sender;

  @Parameters(index = "2..*", paramLabel = "ID", description = "Such as 7, or a range like 10-25.")
  List<String> ids = List.of();

  // Off, so that a forgotten id cannot discard everything. Give it once you have read the list. See
  // journal/dead-letters.md.
  @Option(names = "--all", description = "Resends or discards every letter that there is so far.")
  boolean all;

  // Gives whole payloads, in a form that programs can parse. Off because people read the usual
  // output. Give it in scripts. See journal/dead-letters.md.
  @Option(names = "--json", description = "Lists each letter whole, as one line of JSON.")
  boolean json;

  @Mixin private Contact contact;
  @Spec private CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    checkUsage();
    var letters = new DeadLetterClient(contact);
    try {
      DeadLetterClient.Visitor<String> each =
          action.equals("list") ? it -> list(letters, it) : it -> change(letters, it);
      if (sender != null) {
        each.visit(sender);
      } else if (!letters.forEachSender(each) && !json) {
        System.out.println("There are no dead letters.");
      }
      return 0;
    } catch (Contact.Failure e) {
      System.err.println("tenure dead-letters: " + e.getMessage());
      return 1;
    }
  }

  private void checkUsage() {
    String mistake = null;
    if (!List.of("list", "resend", "discard").contains(action)) {
      mistake = "The action is list, resend or discard.";
    } else if (sender != null && !sender.matches("(?s)[^/]+/.+")) {
      mistake = "Name the object that sent them as TYPE/NAME.";
    } else if (action.equals("list") && !ids.isEmpty()) {
      mistake = "list takes no ids.";
    } else if (!action.equals("list") && all != ids.isEmpty()) {
      mistake = "Give either an object and the ids of its letters, or --all.";
    }
    if (mistake != null) {
      throw new ParameterException(command.commandLine(), mistake);
    }
  }

  private void list(DeadLetterClient letters, String object)
      throws Contact.Failure, InterruptedException {
    boolean hasAny =
        letters.forEachLetter(
            object,
            letter -> {
              if (json) {
                System.out.println(((ObjectNode) letter).put("object", object));
              } else {
                describe(object, letter);
              }
            });
    if (!hasAny && !json) {
      print(object + " has no dead letters.");
    }
  }

  private static void describe(String object, JsonNode letter) {
    JsonNode message = letter.path("message");
    JsonNode effect = letter.path("effect");
    JsonNode failure = letter.path("failure");
    String what =
        message.isObject()
            ? message.path("method").asString() + " to " + message.path("to").asString()
            : "the effect " + effect.path("type").asString();
    String input =
        (message.isObject() ? message.path("arguments") : effect.path("input")).toString();
    print(
        "%s %s: %s failed at %s"
            .formatted(object, letter.path("id"), what, letter.path("failedAt").asString()));
    print("  " + failure.path("code").asString() + ": " + failure.path("detail").asString());
    print("  " + (input.length() > SHOWN_CHARS ? input.substring(0, SHOWN_CHARS) + "..." : input));
  }

  private void change(DeadLetterClient letters, String object)
      throws Contact.Failure, InterruptedException {
    boolean isResend = action.equals("resend");
    List<String> ranges = all ? letters.idsOfAll(object).stream().toList() : ids;
    for (String range : ranges) {
      long left = isResend ? letters.resend(object, range) : letters.discard(object, range);
      print(
          "%s: %s what it had of %s. It has %s left."
              .formatted(
                  object,
                  isResend ? "resent" : "discarded",
                  range,
                  Words.counted(left, "dead letter")));
    }
    if (ranges.isEmpty()) {
      print(object + " has no dead letters.");
    }
  }

  /** Clients chose the names and the payloads, and must not be able to control the terminal. */
  private static void print(String line) {
    System.out.println(line.replaceAll("\\p{Cc}", "?"));
  }
}
