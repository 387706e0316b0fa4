package io.tenure.runtime.outgoing;

import com.google.protobuf.ByteString;

/** Something that is saved with a turn, and carried out afterwards. */
public sealed interface Outgoing {
  /** The message's arguments, or the effect's members. */
  ByteString json();

  /** The receiver is "type/name". */
  record Message(String receiver, String method, ByteString json) implements Outgoing {}

  record Effect(String key, String className, ByteString json) implements Outgoing {}
}
