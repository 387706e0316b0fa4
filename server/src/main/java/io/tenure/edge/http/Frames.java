package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tenure.edge.Code;
import io.tenure.edge.Event;
import io.tenure.edge.Result;
import io.tenure.edge.View;
import java.nio.ByteBuffer;

/** What goes down a socket. */
final class Frames {
  private static final byte[] NOTHING = new byte[0];

  private Frames() {}

  static ByteBuffer hello(long number) {
    return SocketWriter.frame("{\"t\":\"hello\",\"seq\":" + number, NOTHING);
  }

  static ByteBuffer hello(long number, String id) {
    return SocketWriter.frame(
        "{\"t\":\"hello\",\"seq\":" + number + ",\"id\":\"" + id + "\"", NOTHING);
  }

  static ByteBuffer event(Event event) {
    String start = "{\"t\":\"event\",\"seq\":" + event.number + ",\"data\":";
    return SocketWriter.frame(start, event.json.toByteArray());
  }

  static ByteBuffer reset(long number) {
    return SocketWriter.frame("{\"t\":\"reset\",\"seq\":" + number, NOTHING);
  }

  static ByteBuffer pong() {
    return SocketWriter.frame("{\"t\":\"pong\"", NOTHING);
  }

  static ByteBuffer view(View view) {
    String peers =
        view.peers.entrySet().stream()
            .map(peer -> "\"" + peer.getKey() + "\":" + peer.getValue().toStringUtf8())
            .collect(joining(",", "{", "}"));
    String start = "{\"t\":\"presence\",\"count\":" + view.count + ",\"peers\":";
    return SocketWriter.frame(start, peers.getBytes(UTF_8));
  }

  /** The id is JSON. */
  static ByteBuffer answer(String id, Result result) {
    return result.code() == Code.OK
        ? SocketWriter.frame(
            "{\"t\":\"result\",\"id\":" + id + ",\"value\":", result.value().toByteArray())
        : SocketWriter.frame(
            "{\"t\":\"error\",\"id\":" + id + ",\"error\":", Responses.problem(result));
  }
}
