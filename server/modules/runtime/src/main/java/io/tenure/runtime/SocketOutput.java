package io.tenure.runtime;

import com.google.protobuf.ByteString;
import java.util.List;

/** What a turn has for particular sockets. It is not stored, and leaves once the turn is saved. */
public sealed interface SocketOutput {
  List<String> sockets();

  record Message(List<String> sockets, ByteString json) implements SocketOutput {}

  record Close(List<String> sockets, Outcome.Rejected why) implements SocketOutput {}

  /**
   * A frame for some raw sockets of one stream, which names them itself.
   *
   * @param closed the socket that it closes, or 0
   */
  record Raw(long stream, ByteString frame, long closed) implements SocketOutput {
    @Override
    public List<String> sockets() {
      return List.of();
    }
  }
}
