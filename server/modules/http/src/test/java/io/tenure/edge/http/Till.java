package io.tenure.edge.http;

import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.Public;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import io.tenure.runtime.TurnState;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;

/** Has a signed webhook beside a path that lets anybody write, and methods that take bytes. */
public final class Till extends DurableObject {
  record Payment(String id, long cents) {}

  private final Cell<Long> cents = cell("cents", 0L);

  @Override
  @Public
  protected WebResponse onRequest(WebRequest request) {
    if (request.path().equals("/tip")) {
      return WebResponse.json(200, add(1));
    } else if (request.path().equals("/count-first")) {
      object(Till.class, "other").call(Till::add, 1L);
    } else if (request.path().equals("/log-first")) {
      countAt("other");
    } else if (request.path().equals("/relay-first")) {
      object(Till.class, "third").call(Till::countAt, "other");
    } else if (request.path().equals("/ask-first") || request.query().equals("ask-first")) {
      object(Till.class, "other").call(Till::cents, OptionalInt.empty());
    } else if (request.query().equals("ask-apart")) {
      centsAt("other");
    } else if (request.query().equals("ask-in-vain") && request.header("Signature").isEmpty()) {
      try {
        object(Till.class, "third")
            .within(Duration.ofSeconds(1))
            .independently()
            .call(Till::awaitSecret);
      } catch (CallFailed _) {
        return WebResponse.text(401, "the signature cannot be checked")
            .withHeader("X-Incident", randomId());
      }
    } else if (request.query().equals("have-asked")) {
      object(Till.class, "third").call(Till::centsAt, "other");
    }
    if (!request.header("Signature").orElse("").startsWith("right")) {
      if (request.path().equals("/log-failures")) {
        countAt("other");
      }
      return WebResponse.text(
              request.query().equals("polite") ? 200 : 401, "the signature is wrong")
          .withHeader("X-Incident", request.method().equals("POST") ? randomId() : "none");
    } else if (request.path().equals("/once")) {
      if (cents.get() == 100) {
        add(1);
      }
      return WebResponse.text(200, randomId());
    } else if (request.path().equals("/sign-up")) {
      String ticket = randomId();
      if (cents.get() > 100) {
        if (request.query().equals("count-repeats")) {
          countAt("other");
        }
        return WebResponse.text(
            200, "seen before" + request.header("Echo").map(_ -> ticket).orElse(""));
      }
      return WebResponse.json(200, add(1));
    } else if (request.path().equals("/queue")) {
      try {
        object(Till.class, "third").call(Till::putOnWaitingList);
      } catch (Rejected waiting) {
        return WebResponse.text(202, waiting.getMessage());
      }
    } else if (request.path().equals("/order")) {
      if (!request.text().isEmpty()) {
        return WebResponse.text(request.text().equals("refuse") ? 409 : 200, randomId());
      }
      object(Till.class, "other").independently().call(Till::charge, randomId());
      object(Till.class, "third")
          .within(Duration.ofSeconds(1))
          .call(Till::awaitStock, request.header("Stock").isPresent());
      return WebResponse.json(200, add(1));
    } else if (request.path().equals("/create")) {
      return WebResponse.text(add(1) == 101 ? 201 : 200, "stored");
    }
    long amount = request.json(Payment.class).cents();
    if (request.path().equals("/pass-on")) {
      object(Till.class, "other").call(Till::add, amount);
    } else if (add(amount) < 0) {
      throw new Rejected("overdrawn");
    }
    return WebResponse.text(
        200, request.query().equals("plain") ? "thanks" : "/receipt/" + randomId());
  }

  public long add(long amount) {
    return cents.update(it -> it + amount);
  }

  public long charge(String id) {
    return add(1);
  }

  /** Stands for any failure that a retry may get past. */
  public void awaitStock(boolean isThere) {
    if (!isThere) {
      throw new TurnState.OutboxFull();
    }
  }

  public String upload(int index, String name, Json note, byte[] data) {
    return "%d %d %s %s %d".formatted(add(1), index, name, note, data.length);
  }

  public long file(Optional<String> folder, byte[] data) {
    return add(data.length);
  }

  public void putOnWaitingList() {
    long number = object(Till.class, "other").independently().call(Till::add, 1L);
    if (number > cents.get()) {
      throw new Rejected("number " + number);
    }
  }

  public long centsAt(String name) {
    return object(Till.class, name).independently("ask").call(Till::cents, OptionalInt.empty());
  }

  public void countAt(String name) {
    object(Till.class, name).independently().call(Till::add, 1L);
  }

  @ReadOnly
  public long cents(OptionalInt plus) {
    return cents.get() + plus.orElse(0);
  }

  /** Its caller times out. */
  @ReadOnly
  public String awaitSecret() {
    awaitStock(/* isThere= */ false);
    return "secret";
  }

  @ReadOnly
  public String newId() {
    return randomId();
  }

  @ReadOnly
  public String othersId() {
    return object(Till.class, "other").call(Till::newId);
  }

  /** It differs in each run, and Tenure cannot know that. */
  @ReadOnly
  public String nonce() {
    return UUID.randomUUID().toString();
  }
}
