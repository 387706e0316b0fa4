package io.tenure.runtime;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;

/**
 * An object's raw sockets as one turn sees them. Any of these may throw {@link
 * TurnState.NotLoaded}. An id that is no open raw socket's is passed over.
 */
public interface RawSocketState {
  List<String> open();

  void send(Collection<String> sockets, boolean isText, ByteString message);

  void close(String socket, int code, String reason);

  /** Whether this is the turn in which a raw socket asks to join. */
  boolean isAdmitting();

  void acceptSubprotocol(String socket, String subprotocol);

  /** Its JSON, or null. A socket that has closed keeps it until the object has heard of that. */
  ByteString attachmentOf(String socket);

  /** Null removes it. */
  void setAttachment(String socket, ByteString json);
}
