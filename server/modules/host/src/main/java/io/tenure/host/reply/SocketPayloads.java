package io.tenure.host.reply;

import com.google.protobuf.ByteString;
import io.tenure.runtime.SocketOutput;
import java.util.List;

/** The bytes that an edge gets for what a turn has sent to particular sockets. */
public final class SocketPayloads {
  private SocketPayloads() {}

  public static int bytesOf(List<SocketOutput> outputs) {
    return outputs.isEmpty() ? 0 : outputs.stream().mapToInt(output -> of(output).size()).sum();
  }

  public static ByteString of(SocketOutput output) {
    return switch (output) {
      case SocketOutput.Message message -> message.json();
      case SocketOutput.Close close -> Replies.of(close.why()).getValue();
      case SocketOutput.Raw raw -> raw.frame();
    };
  }
}
