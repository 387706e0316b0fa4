package io.tenure.edge.http;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import io.tenure.edge.Event;
import io.tenure.edge.Result;
import io.tenure.edge.View;
import java.nio.ByteBuffer;
import java.util.Map;

/** What goes down a socket. */
final class Frames {
  private Frames() {}

  /** A generation of 0 and an empty id are left out. Only a viewer has an id. */
  static ByteBuffer hello(long number, long generation, String id) {
    return SocketWriter.frame(
        "{\"t\":\"hello\",\"seq\":"
            + number
            + (generation == 0 ? "" : ",\"generation\":" + generation)
            + (id.isEmpty() ? "" : ",\"id\":\"" + id + "\",\"changes\":true"),
        ByteString.EMPTY);
  }

  static ByteBuffer event(Event event) {
    return SocketWriter.frame(eventStart(event), event.json);
  }

  static String eventStart(Event event) {
    return "{\"t\":\"event\",\"seq\":" + event.number + ",\"data\":";
  }

  static ByteBuffer reset(long number) {
    return SocketWriter.frame("{\"t\":\"reset\",\"seq\":" + number, ByteString.EMPTY);
  }

  static final String MESSAGE_START = "{\"t\":\"message\",\"data\":";

  static ByteBuffer missed() {
    return SocketWriter.frame("{\"t\":\"missed\"", ByteString.EMPTY);
  }

  static ByteBuffer refused(Result why) {
    return SocketWriter.frame("{\"t\":\"refused\",\"error\":", Responses.problem(why));
  }

  static ByteBuffer pong() {
    return SocketWriter.frame("{\"t\":\"pong\"", ByteString.EMPTY);
  }

  static String viewStart(View view) {
    return "{\"t\":\"presence\",\"count\":" + view.count + ",\"peers\":";
  }

  static ByteString peers(View view) {
    return objectOf(view.peers);
  }

  static String changesStart(View view) {
    return "{\"t\":\"changes\",\"count\":" + view.count + ",\"changed\":";
  }

  /** The rest of that frame, but for its closing brace. */
  static ByteString changes(View view) {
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

  /** The id is JSON. */
  static String resultStart(String id) {
    return "{\"t\":\"result\",\"id\":" + id + ",\"value\":";
  }

  static ByteBuffer error(String id, Result result) {
    return SocketWriter.frame(
        "{\"t\":\"error\",\"id\":" + id + ",\"error\":", Responses.problem(result));
  }
}
