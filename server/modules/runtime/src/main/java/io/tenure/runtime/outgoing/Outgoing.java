package io.tenure.runtime.outgoing;

import com.google.protobuf.ByteString;

/** Something that is saved with a turn, and carried out afterwards. */
public sealed interface Outgoing {
  /** The message's arguments, or the effect's members. */
  ByteString json();

  /**
   * A message.
   *
   * @param receiver is "type/name"
   * @param fitsOwnJar the sender's jar has the method, and would take the arguments
   */
  record Message(String receiver, String method, ByteString json, boolean fitsOwnJar)
      implements Outgoing {}

  /**
   * An effect.
   *
   * @param isCancelled the turn that started it has cancelled it too
   */
  record Effect(String key, String className, ByteString json, boolean isCancelled)
      implements Outgoing {
    public Effect(String key, String className, ByteString json) {
      this(key, className, json, /* isCancelled= */ false);
    }
  }
}
