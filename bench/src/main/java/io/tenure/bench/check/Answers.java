package io.tenure.bench.check;

import static io.tenure.bench.check.Json.expect;
import static io.tenure.bench.check.Json.nextMember;
import static io.tenure.bench.check.Json.number;
import static io.tenure.bench.check.Ledger.UNKNOWN;

import io.tenure.bench.workload.Type;
import io.tenure.bench.workload.Workload;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Reads results and events, and holds them against a ledger. Each method takes a parser that stands
 * on the first token of a value, and leaves it on the last.
 */
public final class Answers {
  private final Payloads payloads;
  private final Workload.Content content;

  public Answers(Payloads payloads, Workload.Content content) {
    this.payloads = payloads;
    this.content = content;
  }

  /** Returns the seq that the write got. */
  public int checkWrite(JsonParser json, Type type, Ledger ledger, int ordinal, int knownSeq) {
    int seq = type == Type.COUNTER ? number(json) : readSeq(json);
    ledger.acknowledged(ordinal, seq, knownSeq);
    return seq;
  }

  public void checkRead(JsonParser json, Type type, Ledger ledger, int knownSeq) {
    switch (type) {
      case COUNTER -> ledger.read(number(json), knownSeq);
      case CHAT -> checkHistory(json, ledger, knownSeq);
      case BOARD -> checkSnapshot(json, ledger, knownSeq);
    }
  }

  /** Returns the ordinal of the write that an event's data came from. */
  public int identifyEvent(JsonParser json, Type type, int object) {
    if (type != Type.BOARD) {
      return readText(json, object);
    }
    expect(json, JsonToken.START_OBJECT);
    String id = "";
    int ordinal = UNKNOWN;
    for (String name = nextMember(json); name != null; name = nextMember(json)) {
      switch (name) {
        case "id" -> id = json.getString();
        case "shape" -> ordinal = readText(json, object);
        default -> json.skipChildren();
      }
    }
    requireId(id, ordinal);
    return ordinal;
  }

  private void checkHistory(JsonParser json, Ledger ledger, int knownSeq) {
    expect(json, JsonToken.START_ARRAY);
    int messages = 0;
    int lastSeq = 0;
    while (json.nextToken() != JsonToken.END_ARRAY) {
      int seq = checkMessage(json, ledger);
      if (messages++ > 0 && seq != lastSeq + 1) {
        throw new WrongAnswer("a history goes from seq %d to %d".formatted(lastSeq, seq));
      }
      lastSeq = seq;
    }
    if (messages != Math.min(lastSeq, content.historyLimit())) {
      throw new WrongAnswer("a history up to seq %d has %d messages".formatted(lastSeq, messages));
    }
    ledger.read(lastSeq, knownSeq);
  }

  private int checkMessage(JsonParser json, Ledger ledger) {
    expect(json, JsonToken.START_OBJECT);
    int seq = UNKNOWN;
    int ordinal = UNKNOWN;
    for (String name = nextMember(json); name != null; name = nextMember(json)) {
      switch (name) {
        case "seq" -> seq = number(json);
        case "text" -> ordinal = identify(json, ledger.object());
        default -> json.skipChildren();
      }
    }
    ledger.applied(required(ordinal, "text"), seq);
    return seq;
  }

  private void checkSnapshot(JsonParser json, Ledger ledger, int knownSeq) {
    expect(json, JsonToken.START_OBJECT);
    int seq = -1;
    int[] ordinalByShape = new int[content.boardShapes()];
    for (String name = nextMember(json); name != null; name = nextMember(json)) {
      switch (name) {
        case "seq" -> seq = number(json);
        case "shapes" -> readShapes(json, ledger.object(), ordinalByShape);
        default -> json.skipChildren();
      }
    }
    ledger.read(seq, knownSeq);
    ledger.showedShapes(seq, ordinalByShape);
  }

  private void readShapes(JsonParser json, int object, int[] ordinalByShape) {
    expect(json, JsonToken.START_OBJECT);
    for (String id = nextMember(json); id != null; id = nextMember(json)) {
      int ordinal = readText(json, object);
      ordinalByShape[requireId(id, ordinal)] = ordinal;
    }
  }

  private int requireId(String id, int ordinal) {
    int shape = required(ordinal, "shape") % content.boardShapes();
    if (!Integer.toString(shape).equals(id)) {
      throw new WrongAnswer("write %d was put as '%d', not '%s'".formatted(ordinal, shape, id));
    }
    return shape;
  }

  private int readText(JsonParser json, int object) {
    expect(json, JsonToken.START_OBJECT);
    int ordinal = UNKNOWN;
    for (String name = nextMember(json); name != null; name = nextMember(json)) {
      if (name.equals("text")) {
        ordinal = identify(json, object);
      }
      json.skipChildren();
    }
    return required(ordinal, "text");
  }

  private static int readSeq(JsonParser json) {
    expect(json, JsonToken.START_OBJECT);
    int seq = UNKNOWN;
    for (String name = nextMember(json); name != null; name = nextMember(json)) {
      if (name.equals("seq")) {
        seq = number(json);
      }
      json.skipChildren();
    }
    return required(seq, "seq");
  }

  private int identify(JsonParser json, int object) {
    expect(json, JsonToken.VALUE_STRING);
    return payloads.identify(
        object, json.getStringCharacters(), json.getStringOffset(), json.getStringLength());
  }

  private static int required(int number, String member) {
    if (number == UNKNOWN) {
      throw new WrongAnswer("an answer has no " + member);
    }
    return number;
  }
}
