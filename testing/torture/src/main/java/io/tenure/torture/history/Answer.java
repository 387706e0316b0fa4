package io.tenure.torture.history;

import tools.jackson.databind.JsonNode;

/**
 * What came back from one attempt.
 *
 * @param value the result; JSON null unless the outcome is {@code OK}
 * @param code the error's code, or null
 * @param owner the node that answered, or null where that is not told
 */
public record Answer(Outcome outcome, JsonNode value, String code, String owner, long epoch) {
  /** The client's own code for a connection that could not be made, or broke. */
  public static final String DISCONNECTED = "disconnected";

  /** The client's own code for having stopped waiting. */
  public static final String GAVE_UP = "gave_up";

  /** The client's own code for an answer that is not what the contract describes. */
  public static final String MALFORMED = "malformed";

  public static final String REJECTED = "rejected";
  public static final String KEY_EXPIRED = "key_expired";
  public static final String KEY_REUSED = "key_reused";

  /** What the client may conclude about the attempt. */
  public enum Outcome {
    OK,
    NOT_APPLIED,
    UNKNOWN
  }

  public Answer {
    value = value == null ? Json.NULL : value;
  }

  public static Answer ok(JsonNode value) {
    return new Answer(Outcome.OK, value, null, null, 0);
  }

  public static Answer notApplied(String code) {
    return new Answer(Outcome.NOT_APPLIED, null, code, null, 0);
  }

  public static Answer unknown(String code) {
    return new Answer(Outcome.UNKNOWN, null, code, null, 0);
  }

  /** Reads an RFC 9457 problem. */
  public static Answer problem(JsonNode problem) {
    String code = problem.path("code").asString(MALFORMED);
    return switch (problem.path("applied").asString("")) {
      case "no" -> notApplied(code);
      case "unknown" -> unknown(code);
      default -> unknown(MALFORMED);
    };
  }

  public Answer from(String newOwner, long newEpoch) {
    return new Answer(outcome, value, code, newOwner, newEpoch);
  }

  public boolean succeeded() {
    return outcome == Outcome.OK;
  }

  /** Whether the object itself answered, so that its key now stands for this answer. */
  public boolean settled() {
    return succeeded() || REJECTED.equals(code);
  }

  @Override
  public String toString() {
    String result =
        switch (outcome) {
          case OK -> value.toString();
          case NOT_APPLIED -> code + " (not applied)";
          case UNKNOWN -> code + " (outcome unknown)";
        };
    return owner == null ? result : result + " from " + owner + " epoch " + epoch;
  }
}
