package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.api.Caller;
import io.tenure.wire.Methods;
import io.tenure.wire.RawCalls;
import io.tenure.wire.Reply;
import io.tenure.wire.SocketIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A raw socket that a test has opened on an object. Each method returns once the object has done
 * all that follows from it at once.
 */
public final class TestRawSocket {
  /** What it has received: a {@code String} or a {@code byte[]} for each message. */
  final List<Object> received = new ArrayList<>();

  final long number;
  final Optional<Caller> caller;
  String subprotocol;

  /** Null while it is open. */
  RawCalls.Closing closing;

  private final LocalRawStream stream;

  TestRawSocket(LocalRawStream stream, long number, Optional<Caller> caller, String subprotocol) {
    this.stream = stream;
    this.number = number;
    this.caller = caller;
    this.subprotocol = subprotocol;
  }

  /** How the object knows it. */
  public String id() {
    return SocketIds.format(number);
  }

  /** The one that was agreed on, or the empty string. */
  public String subprotocol() {
    return subprotocol;
  }

  /**
   * Has the object's {@code onText} run. If that throws, the socket is closed, and this throws as a
   * call would.
   */
  public void sendText(String text) {
    var _ = TestObject.valueOf(send(Methods.RAW_TEXT, ByteString.copyFromUtf8(text)));
  }

  /** The same for {@code onBytes}. */
  public void sendBytes(byte[] bytes) {
    var _ = TestObject.valueOf(send(Methods.RAW_BYTES, ByteString.copyFrom(bytes)));
  }

  Reply send(String method, ByteString message) {
    return stream.send(this, method, message);
  }

  /** All the text messages that it has received, oldest first. */
  public List<String> texts() {
    return received.stream().filter(String.class::isInstance).map(String.class::cast).toList();
  }

  /** The same for binary messages. */
  public List<byte[]> bytes() {
    return received.stream().filter(byte[].class::isInstance).map(byte[].class::cast).toList();
  }

  public boolean isOpen() {
    return closing == null;
  }

  /** The code with which it has been closed, or 0 while it is open. */
  public int closeCode() {
    return closing == null ? 0 : closing.code();
  }

  public String closeReason() {
    return closing == null ? "" : closing.reason();
  }

  /** Closes it as its client would, and has the object's {@code onSocketClose} run. */
  public void close(int code, String reason) {
    stream.close(this, new RawCalls.Closing(code, reason));
  }
}
