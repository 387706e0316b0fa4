package io.tenure.bench.room;

import static io.tenure.bench.check.Json.expect;
import static io.tenure.bench.check.Json.nextMember;
import static io.tenure.bench.check.Json.number;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tenure.bench.check.Json;
import io.tenure.bench.workload.Type;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A frame that had to be parsed. The only result that a listener gets is a history. */
final class Frame {
  String kind = "";
  int seq = -1;
  int ordinal;
  boolean hasHistory;
  boolean retryable;

  /** A history is checked on the way, and must reach {@code knownSeq}. */
  Frame(ByteBuf bytes, Script script, int knownSeq) {
    try (JsonParser json = Json.open(ByteBufUtil.getBytes(bytes), bytes.readableBytes())) {
      expect(json, JsonToken.START_OBJECT);
      for (String name = nextMember(json); name != null; name = nextMember(json)) {
        switch (name) {
          case "t" -> kind = json.getString();
          case "seq" -> seq = number(json);
          case "data" -> ordinal = script.answers.identifyEvent(json, Type.CHAT, Script.OBJECT);
          case "value" -> {
            script.answers.checkRead(json, Type.CHAT, script.ledger, knownSeq);
            hasHistory = true;
          }
          case "error" -> readError(json);
          default -> json.skipChildren();
        }
      }
    }
  }

  private void readError(JsonParser json) {
    expect(json, JsonToken.START_OBJECT);
    for (String name = nextMember(json); name != null; name = nextMember(json)) {
      retryable |= name.equals("retryable") && json.currentToken() == JsonToken.VALUE_TRUE;
      json.skipChildren();
    }
  }
}
