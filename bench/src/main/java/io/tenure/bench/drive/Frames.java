package io.tenure.bench.drive;

import static io.tenure.bench.check.Json.expect;
import static io.tenure.bench.check.Json.nextMember;
import static io.tenure.bench.check.Json.number;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.bench.check.Json;
import io.tenure.bench.check.Ledger;
import io.tenure.bench.check.Ledgers;
import io.tenure.bench.check.WrongAnswer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads the frames that come down a lane's sockets, whose members may be in any order. */
final class Frames {
  private static final int MOST_SHOWN_BYTES = 300;

  @SuppressWarnings("ArrayRecordComponent") // Never changed, and never compared.
  private record Text(byte[] bytes, int from, int length) {
    @Override
    public String toString() {
      return new String(bytes, from, Math.min(length, MOST_SHOWN_BYTES), UTF_8);
    }
  }

  private final Lane lane;

  private String kind;
  private int seq;
  private int id;
  private int ordinal;
  private Call call;
  private boolean valueRead;
  private boolean retryable;

  Frames(Lane lane) {
    this.lane = lane;
  }

  void read(Socket socket, byte[] bytes, int from, int length) {
    var frame = new Text(bytes, from, length);
    kind = "";
    seq = -1;
    ordinal = Ledger.UNKNOWN;
    call = null;
    valueRead = false;
    retryable = false;
    try {
      readMembers(socket, frame);
      act(socket, frame);
    } catch (WrongAnswer | JacksonException e) {
      if (call == null) {
        lane.wrong(socket.seat.object(), e.getMessage());
      } else {
        lane.wrong(call, e.getMessage());
      }
    }
  }

  private void readMembers(Socket socket, Text frame) {
    try (JsonParser json = Json.open(frame.bytes, frame.from, frame.length)) {
      expect(json, JsonToken.START_OBJECT);
      for (String name = nextMember(json); name != null; name = nextMember(json)) {
        switch (name) {
          case "t" -> kind = json.getString();
          case "seq" -> seq = number(json);
          case "id" -> findCall(socket, number(json));
          case "value" -> readValue(json);
          case "error" -> readError(json);
          case "data" ->
              ordinal =
                  lane.plan().answers().identifyEvent(json, socket.type, socket.seat.object());
          default -> json.skipChildren();
        }
      }
    }
  }

  private void findCall(Socket socket, int callId) {
    id = callId;
    if (call == null) {
      call = socket.takeCall(id);
    }
  }

  private void readValue(JsonParser json) {
    if (call == null) {
      json.skipChildren();
    } else {
      valueRead = true;
      lane.answered(call, json, Ledgers.NO_EPOCH);
    }
  }

  private void readError(JsonParser json) {
    expect(json, JsonToken.START_OBJECT);
    for (String name = nextMember(json); name != null; name = nextMember(json)) {
      retryable |= name.equals("retryable") && json.currentToken() == JsonToken.VALUE_TRUE;
      json.skipChildren();
    }
  }

  private void act(Socket socket, Text frame) {
    switch (kind) {
      case "hello" -> {
        socket.greeted();
        socket.subscription.hello(seq);
      }
      case "event" -> {
        require(ordinal != Ledger.UNKNOWN, frame);
        socket.subscription.event(seq, ordinal);
        lane.recorder().delivered(socket, ordinal);
      }
      case "reset" -> {
        int previous = socket.subscription.lastSeq();
        socket.subscription.reset(seq);
        lane.recorder().undelivered(socket, previous, seq);
      }
      case "result" -> finishResult(socket, frame);
      case "error" -> {
        require(call != null && retryable, frame);
        String refusal = frame.toString();
        lane.troubled(refusal);
        lane.retry(call, 0, refusal);
      }
      default -> require(!kind.isEmpty(), frame); // Kinds may be added to the protocol.
    }
  }

  private void finishResult(Socket socket, Text frame) {
    if (call != null && !valueRead) {
      // The value came before the id that says how to read it.
      readMembers(socket, frame);
    }
    require(valueRead, frame);
    if (call.request.write() && call.attempts == 1) {
      socket.subscription.applied(id, call.seq);
    }
  }

  private static void require(boolean condition, Text frame) {
    if (!condition) {
      throw new WrongAnswer("the frame " + frame);
    }
  }
}
