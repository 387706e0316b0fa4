package io.tenure.admin;

import static io.tenure.admin.Contact.escaped;

import java.time.Duration;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Makes the HTTP requests of {@code ./tenure dead-letters}, page after page. */
record DeadLetterClient(Contact contact) {
  /** Every request is safe to repeat. These outlast a failover, and wait for room in an outbox. */
  private static final int MOST_ATTEMPTS = 30;

  private static final Duration PAUSE = Duration.ofSeconds(1);

  interface Visitor<T> {
    void visit(T it) throws Contact.Failure, InterruptedException;
  }

  /** Visits each "type/name" that has dead letters, and returns whether there was any. */
  boolean forEachSender(Visitor<String> visitor) throws Contact.Failure, InterruptedException {
    return forEachIn("dead-letters", "objects", object -> visitor.visit(object.asString()));
  }

  /** Returns whether there was any. */
  boolean forEachLetter(String object, Visitor<JsonNode> visitor)
      throws Contact.Failure, InterruptedException {
    return forEachIn(pathOf(object), "letters", visitor);
  }

  /** The range of the letters that the object has now. Later failures lie beyond it. */
  Optional<String> idsOfAll(String object) throws Contact.Failure, InterruptedException {
    JsonNode page = send("GET", pathOf(object) + "?limit=1");
    return page.path("letters")
        .optional(0)
        .map(first -> first.path("id") + "-" + page.path("lastId"));
  }

  /** Returns how many letters the object has left. */
  long resend(String object, String ids) throws Contact.Failure, InterruptedException {
    return change("POST", object, ids, "/resend");
  }

  /** Returns how many letters the object has left. */
  long discard(String object, String ids) throws Contact.Failure, InterruptedException {
    return change("DELETE", object, ids, "");
  }

  private long change(String verb, String object, String ids, String suffix)
      throws Contact.Failure, InterruptedException {
    for (String rest = ids; ; ) {
      JsonNode progress = send(verb, pathOf(object) + "/" + escaped(rest) + suffix);
      if (!progress.hasNonNull("rest")) {
        return progress.path("count").asLong();
      }
      rest = progress.path("rest").asString();
    }
  }

  private boolean forEachIn(String path, String member, Visitor<JsonNode> visitor)
      throws Contact.Failure, InterruptedException {
    boolean hasAny = false;
    for (String after = ""; ; ) {
      JsonNode page = send("GET", path + "?limit=1000" + after);
      for (JsonNode each : page.path(member)) {
        hasAny = true;
        visitor.visit(each);
      }
      if (!page.hasNonNull("next")) {
        return hasAny;
      }
      after = "&after=" + escaped(page.path("next").asString());
    }
  }

  private JsonNode send(String verb, String path) throws Contact.Failure, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return LetterPages.parse(contact.send(verb, path));
      } catch (Contact.Failure e) {
        if (!e.isPassing() || attempt == MOST_ATTEMPTS) {
          throw e;
        }
        Thread.sleep(PAUSE);
      }
    }
  }

  private static String pathOf(String object) {
    return Contact.pathOf(object) + "/dead-letters";
  }
}
