package io.tenure.edge;

import com.google.protobuf.ByteString;
import io.tenure.wire.RawCalls;

/** A client's connection that carries an object's own protocol. It has no use for events. */
public interface RawSubscriber extends Subscriber {
  /** The object's choice. It comes before {@link #joined}, if at all. */
  void useSubprotocol(String name);

  void deliver(boolean isText, ByteString message);

  /** It is to close after all that it has been given, and to leave. */
  void close(RawCalls.Closing why);

  /** Why it has left. */
  RawCalls.Closing closing();

  /** One of its messages has been applied, or never will be. */
  void messageEnded();
}
