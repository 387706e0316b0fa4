package io.tenure.edge.http;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import io.tenure.edge.Event;
import io.tenure.edge.Result;
import io.tenure.edge.View;
import io.tenure.edge.http.OwedFrame.Json;
import io.tenure.edge.http.OwedFrame.Start;
import java.util.Map;

/** What goes down a socket. */
final class Frames {
  private static final Start EVENT = new Start("{\"t\":\"event\",\"seq\":", ",\"data\":");
  private static final Start MESSAGE = new Start("{\"t\":\"message\",\"data\":");
  private static final Start RESULT = new Start("{\"t\":\"result\",\"id\":", ",\"value\":");
  private static final Start ERROR = new Start("{\"t\":\"error\",\"id\":", ",\"error\":");

  private Frames() {}

  /** A generation of 0 and an empty id are left out. Only a viewer has an id. */
  static Json hello(long number, long generation, String id) {
    return new Json(
        "{\"t\":\"hello\",\"seq\":"
            + number
            + (generation == 0 ? "" : ",\"generation\":" + generation)
            + (id.isEmpty() ? "" : ",\"id\":\"" + id + "\",\"changes\":true"),
        ByteString.EMPTY);
  }

  static Json event(Event event) {
    return new Json(EVENT, event.number, event.json);
  }

  static Json reset(long number) {
    return new Json("{\"t\":\"reset\",\"seq\":" + number, ByteString.EMPTY);
  }

  static Json message(ByteString json) {
    return new Json(MESSAGE, 0, json);
  }

  static Json missed() {
    return new Json("{\"t\":\"missed\"", ByteString.EMPTY);
  }

  static Json refused(Result why) {
    return new Json("{\"t\":\"refused\",\"error\":", Responses.problem(why));
  }

  static Json pong() {
    return new Json("{\"t\":\"pong\"", ByteString.EMPTY);
  }

  static Json view(View view) {
    return new Json(
        "{\"t\":\"presence\",\"count\":" + view.count + ",\"peers\":",
        view.encodedBy(Frames::peers));
  }

  private static ByteString peers(View view) {
    return objectOf(view.peers);
  }

  static Json changes(View view) {
    return new Json(
        "{\"t\":\"changes\",\"count\":" + view.count + ",\"changed\":",
        view.changesEncodedBy(Frames::changedAndGone));
  }

  /** The rest of that frame, but for its closing brace. */
  private static ByteString changedAndGone(View view) {
    String gone =
        view.gone.stream().map(id -> "\"" + id + "\"").collect(joining(",", ",\"gone\":[", "]"));
    return ByteString.copyFromUtf8(objectOf(view.changed).toStringUtf8() + gone);
  }

  private static ByteString objectOf(Map<String, ByteString> peers) {
    return ByteString.copyFromUtf8(
        peers.entrySet().stream()
            .map(peer -> "\"" + peer.getKey() + "\":" + peer.getValue().toStringUtf8())
            .collect(joining(",", "{", "}")));
  }

  static Json result(CallId id, ByteString value) {
    return new Json(id.within(RESULT), id.number(), value);
  }

  static Json error(CallId id, Result result) {
    return new Json(id.within(ERROR), id.number(), Responses.problem(result));
  }
}
