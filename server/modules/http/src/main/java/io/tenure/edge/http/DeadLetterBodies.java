package io.tenure.edge.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import io.tenure.wire.DeadLetter;
import io.tenure.wire.DeadLetterHead;
import io.tenure.wire.DeadLetterPage;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.Rejection;
import io.tenure.wire.StoredAnswer;
import java.time.Instant;
import java.util.List;

/** The JSON with which {@link DeadLetterRoutes} answers. docs/dead-letters.md describes it. */
final class DeadLetterBodies {
  private DeadLetterBodies() {}

  record Senders(List<String> objects, String next) {}

  record Listing(List<Letter> letters, Long next, int count, long lastId, boolean full) {
    static Listing of(DeadLetterPage page) {
      DeadLetterHead head = page.getHead();
      return new Listing(
          page.getLettersList().stream().map(Letter::of).toList(),
          page.getNextAfterNumber() == 0 ? null : page.getNextAfterNumber(),
          head.getLetters(),
          head.getLastNumber(),
          head.getIsFull());
    }
  }

  /**
   * How far a discard or a resend has got.
   *
   * @param rest the ids that are left for a further request, or null if all are done
   * @param count how many letters the object has now
   */
  record Progress(String rest, int count) {
    static Progress of(DeadLetterPage page, long throughNumber) {
      long after = page.getNextAfterNumber();
      String rest = after == 0 ? null : (after + 1) + "-" + throughNumber;
      return new Progress(rest, page.getHead().getLetters());
    }
  }

  /** It has either a message or an effect. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Letter(long id, String failedAt, Failure failure, Message message, Effect effect) {
    static Letter of(DeadLetter letter) {
      OutboxItem item = letter.getItem();
      String json = orNull(item.getJson().toStringUtf8());
      boolean isEffect = item.getReceiver().isEmpty();
      return new Letter(
          letter.getNumber(),
          Instant.ofEpochMilli(letter.getFailedMillis()).toString(),
          Failure.of(letter.getFailure()),
          isEffect ? null : new Message(item.getReceiver(), item.getMethod(), json),
          isEffect ? new Effect(item.getEffectClass(), item.getEffectKey(), json) : null);
    }
  }

  record Message(String to, String method, @JsonRawValue String arguments) {}

  record Effect(String type, String key, @JsonRawValue String input) {}

  /** What the hook would have been told. */
  record Failure(String code, String detail, @JsonRawValue String data) {
    static Failure of(StoredAnswer answer) {
      Rejection why = answer.hasRejection() ? answer.getRejection() : answer.getFailure();
      String code = why.getCode().isEmpty() ? "rejected" : why.getCode();
      return new Failure(code, why.getDetail(), orNull(why.getData()));
    }
  }

  private static String orNull(String json) {
    return json.isEmpty() ? "null" : json;
  }
}
