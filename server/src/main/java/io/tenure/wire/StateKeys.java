package io.tenure.wire;

import com.google.protobuf.ByteString;

/** What hosts and shards both know of the keys within an object's state. */
public final class StateKeys {
  /** Keys below this come with the activation while they are small; the rest only when read. */
  public static final ByteString LAZY = ByteString.copyFrom(new byte[] {0x40});

  /** Its value starts with the time of the object's next alarm: eight bytes of milliseconds. */
  public static final ByteString ALARMS = ByteString.copyFrom(new byte[] {0x04});

  /** Every key is below this. */
  public static final ByteString END = ByteString.copyFrom(new byte[] {(byte) 0xff});

  private StateKeys() {}
}
