package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.api.Connection;
import io.tenure.api.Json;
import io.tenure.runtime.fields.GuardedState;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;

/** What an object's code asks of its raw sockets, held to the rules in any language. */
public record RawSocketUse(ObjectType type, GuardedState state) {
  /** The close code for an object's refusal. */
  static final int REJECTED = 4409;

  private static final int MOST_ATTACHMENT_BYTES = 16 << 10;

  private record ConnectArguments(Connection connection) {}

  public RawSocketUse {
    if (!type.hasRawSockets()) {
      throw state.remember(
          new Violation("an object that uses raw sockets must override onText or onBytes"));
    }
  }

  /** The first argument of a raw message's hook. */
  public static String socketOf(Arguments message) {
    return HexFormat.of().toHexDigits(message.socket());
  }

  void sendText(Collection<String> sockets, String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
        throw violation("a text for a raw socket has half of a surrogate pair");
      }
    }
    send(sockets, /* isText= */ true, ByteString.copyFromUtf8(text));
  }

  public void send(Collection<String> sockets, boolean isText, ByteString message) {
    int bytes = message.size() + Long.BYTES * sockets.size();
    state.changeRawSockets(bytes, raw -> raw.send(sockets, isText, message));
  }

  public void close(String socket, long code, String reason) {
    if (!(code >= 1000 && code <= 1003)
        && !(code >= 1007 && code <= 1014)
        && !(code >= 3000 && code <= 4999)) {
      throw violation(
          code + " is no code with which a WebSocket may be closed; use 1000, or 4000 to 4999");
    }
    state.changeRawSockets(reason.length(), raw -> raw.close(socket, (int) code, reason));
  }

  public List<String> open() {
    return state.readRawSockets(RawSocketState::open);
  }

  /** Null if there is none. */
  public ByteString attachmentOf(String socket) {
    return state.readRawSockets(raw -> raw.attachmentOf(socket));
  }

  /** Null removes it. */
  public void setAttachment(String socket, ByteString json) {
    int bytes = json == null ? 0 : json.size();
    if (bytes > MOST_ATTACHMENT_BYTES) {
      throw violation("an attachment is at most " + (MOST_ATTACHMENT_BYTES >> 10) + " KiB");
    }
    state.changeRawSockets(bytes, raw -> raw.setAttachment(socket, json));
  }

  public void acceptSubprotocol(String subprotocol) {
    Arguments arguments = state.arguments();
    if (!state.readRawSockets(RawSocketState::isAdmitting)) {
      throw violation("a subprotocol can be accepted only in the onConnect of a raw socket");
    }
    Connection connection =
        Json.parse(arguments.json().toStringUtf8()).as(ConnectArguments.class).connection();
    if (!connection.subprotocols().contains(subprotocol)) {
      throw violation(
          "the client has not offered the subprotocol '" + Limits.shorten(subprotocol) + "'");
    }
    state.changeRawSockets(
        subprotocol.length(), raw -> raw.acceptSubprotocol(connection.socket(), subprotocol));
  }

  private Violation violation(String why) {
    return state.remember(new Violation(why));
  }
}
