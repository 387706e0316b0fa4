package io.tenure.edge;

import io.tenure.wire.Status;
import java.util.Locale;

/** How a call ended, in the words of the public interface. */
public enum Code {
  OK(200),
  BAD_REQUEST(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  UNKNOWN_TYPE(404),
  UNKNOWN_METHOD(404),
  NOT_READ_ONLY(405),
  REJECTED(409),
  TOO_LARGE(413),
  KEY_REUSED(422),
  KEY_EXPIRED(422),
  OVERLOADED(429),
  OBJECT_FAILED(500),
  UNAVAILABLE(503),
  TIMEOUT(504);

  public final int httpStatus;
  public final String word = name().toLowerCase(Locale.ROOT);

  Code(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public boolean isRetryable() {
    return this == OVERLOADED || this == UNAVAILABLE || this == TIMEOUT;
  }

  /** Returns null for a status that is meant for the edge, and not for the client. */
  public static Code of(Status status) {
    return switch (status) {
      case OK -> OK;
      case BAD_REQUEST -> BAD_REQUEST;
      case UNKNOWN_TYPE -> UNKNOWN_TYPE;
      case UNKNOWN_METHOD -> UNKNOWN_METHOD;
      case NOT_READ_ONLY -> NOT_READ_ONLY;
      case REJECTED -> REJECTED;
      case OBJECT_FAILED -> OBJECT_FAILED;
      case KEY_REUSED -> KEY_REUSED;
      case KEY_EXPIRED -> KEY_EXPIRED;
      case OVERLOADED -> OVERLOADED;
      case EXPIRED, POSTPONED, CYCLE, OUTCOME_FORGOTTEN, ABORTED -> UNAVAILABLE;
      case CALLEE_TIMED_OUT -> TIMEOUT;
      case FORBIDDEN -> FORBIDDEN;
      case NOT_FOUND -> NOT_FOUND;
      default -> null;
    };
  }
}
