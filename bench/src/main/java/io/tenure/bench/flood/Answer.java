package io.tenure.bench.flood;

import static io.tenure.bench.check.Json.expect;
import static io.tenure.bench.check.Json.nextMember;
import static io.tenure.bench.check.Json.number;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tenure.bench.check.Json;
import io.tenure.bench.check.WrongAnswer;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A response or a frame. Every write is valid, so an error that is not retryable is wrong. */
final class Answer {
  String kind = "";
  int id;
  int value;

  private String code = "";
  private boolean retryable;
  private boolean notApplied;

  static Answer ofResponse(int status, ByteBuf body) {
    Answer answer = new Answer();
    answer.kind = status == 200 ? "result" : "error";
    try (JsonParser json = Json.open(ByteBufUtil.getBytes(body), body.readableBytes())) {
      if (status == 200) {
        answer.value = number(json);
      } else {
        answer.readMembers(json);
      }
    }
    if ((status == 429) != answer.code.equals("overloaded")) {
      throw new WrongAnswer(status + " " + body.toString(UTF_8));
    }
    return answer.requireAllowed(body);
  }

  static Answer ofFrame(ByteBuf frame) {
    Answer answer = new Answer();
    try (JsonParser json = Json.open(ByteBufUtil.getBytes(frame), frame.readableBytes())) {
      answer.readMembers(json);
    }
    return answer.requireAllowed(frame);
  }

  Answer withId(int otherId) {
    Answer copy = new Answer();
    copy.kind = kind;
    copy.id = otherId;
    copy.code = code;
    copy.retryable = retryable;
    copy.notApplied = notApplied;
    return copy;
  }

  boolean isAcknowledgement() {
    return kind.equals("result");
  }

  /** The answer that overload should get. */
  boolean isRefusal() {
    return notApplied && code.equals("overloaded");
  }

  boolean mayBeApplied() {
    return !notApplied;
  }

  private void readMembers(JsonParser json) {
    expect(json, JsonToken.START_OBJECT);
    for (String name = nextMember(json); name != null; name = nextMember(json)) {
      switch (name) {
        case "t" -> kind = json.getString();
        case "id" -> id = number(json);
        case "value" -> value = number(json);
        case "error" -> readMembers(json);
        case "code" -> code = json.getString();
        case "retryable" -> retryable = json.currentToken() == JsonToken.VALUE_TRUE;
        case "applied" -> notApplied = json.getString().equals("no");
        default -> json.skipChildren();
      }
    }
  }

  private Answer requireAllowed(ByteBuf text) {
    if (kind.equals("error") && !retryable) {
      throw new WrongAnswer(text.toString(UTF_8));
    }
    return this;
  }
}
