package io.tenure.wire;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** What hosts and shards both know of the keys within an object's state. */
public final class StateKeys {
  /** Keys below this come with the activation while they are small; the rest only when read. */
  public static final ByteString LAZY = ByteString.copyFrom(new byte[] {0x40});

  /** Its value starts with the time of the object's next alarm: eight bytes of milliseconds. */
  public static final ByteString ALARMS = ByteString.copyFrom(new byte[] {0x04});

  /** The first byte of the keys whose values are the {@link CallLog}s of alarms. */
  public static final byte ALARMS_CALL_LOG = (byte) 0xe0;

  /**
   * Keys from this one up are the host's records of messages and effects. They outlive the object's
   * deletion, and do not make it exist.
   */
  public static final ByteString LASTING = ByteString.copyFrom(new byte[] {(byte) 0xf0});

  /** Its value is an {@link OutboxHead}. */
  public static final ByteString OUTBOX_HEAD = LASTING;

  /** The first byte of the key of an {@link OutboxItem}. */
  public static final byte OUTBOX_ITEM = (byte) 0xf1;

  /** The first byte of the key of a sender's {@link ChannelPosition}. */
  public static final byte LAST_SENT = (byte) 0xf2;

  /** The first byte of the key of a receiver's {@link ChannelPosition}. */
  public static final byte LAST_RECEIVED = (byte) 0xf3;

  /** The first byte of the keys whose values are {@link KeyRecord}s, kept for other objects. */
  public static final byte KEPT_ANSWER = (byte) 0xf4;

  /** The whole key of an object's {@link UnfinishedTurn}. */
  public static final byte UNFINISHED_TURN = (byte) 0xf5;

  /** The first byte of the keys whose values are the {@link CallLog}s of other turns. */
  public static final byte CALL_LOG = (byte) 0xf6;

  /** The first byte of the keys of the pieces of a {@link PreparedCommit}. */
  public static final byte PREPARED = (byte) 0xf7;

  /** The first byte of the key of a {@link CommitDecision}. */
  public static final byte DECISION = (byte) 0xf8;

  /** The whole key of an empty row that earlier releases have left in prepared objects. */
  public static final byte WAS_PREPARED = (byte) 0xf9;

  /** Its value is a {@link DeadLetterHead}. The key of each {@link DeadLetter} starts with it. */
  public static final ByteString DEAD_LETTER_HEAD = ByteString.copyFrom(new byte[] {(byte) 0xfa});

  /** The first byte of the keys that a built-in type writes when one of its objects is deleted. */
  public static final byte LEFT_BY_DELETION = (byte) 0xfb;

  /** Its value is a {@link RestoreHead}. The key of each {@link RestorePiece} starts with it. */
  public static final ByteString RESTORE_HEAD = ByteString.copyFrom(new byte[] {(byte) 0xfc});

  /** The key of each change of presence that has failed, and is to be told again, starts so. */
  public static final ByteString SAVED_PRESENCE = ByteString.copyFrom(new byte[] {(byte) 0xfd, 0});

  /** The key of an empty row, which says that the object has sent a message to some socket. */
  public static final ByteString HAS_SENT_TO_SOCKETS =
      ByteString.copyFrom(new byte[] {(byte) 0xfd, 1});

  /** Its value says how far the stream of each lane's raw sockets has got. */
  public static final ByteString RAW_STREAMS = ByteString.copyFrom(new byte[] {(byte) 0xfd, 2});

  /** The key of each raw socket's row is this and its id. */
  public static final ByteString RAW_SOCKET = ByteString.copyFrom(new byte[] {(byte) 0xfd, 3});

  /** The same for its attachment. */
  public static final ByteString RAW_ATTACHMENT = ByteString.copyFrom(new byte[] {(byte) 0xfd, 4});

  /** The keys of the steps that unfinished effects have saved start so. */
  public static final ByteString EFFECT_STEPS = ByteString.copyFrom(new byte[] {(byte) 0xfd, 8});

  /** Its value is an {@link ErasureRecord}. */
  public static final ByteString ERASURE_RECORD = ByteString.copyFrom(new byte[] {(byte) 0xfd, 75});

  /** The key of each {@link CallOfAlarm} is this and the key of that call. */
  public static final ByteString CALL_OF_ALARM = ByteString.copyFrom(new byte[] {(byte) 0xfd, 76});

  /** Its value counts the closes of sockets. Every key after it is that of a recent close. */
  public static final ByteString CLOSED_SOCKETS = ByteString.copyFrom(new byte[] {(byte) 0xfe});

  /** Every key is below this. */
  public static final ByteString END = ByteString.copyFrom(new byte[] {(byte) 0xff});

  private StateKeys() {}

  public static ByteString ofDecision(MessageId attempt) {
    ByteBuffer key = ByteBuffer.allocate(1 + 2 * Long.BYTES).put(DECISION);
    return ByteString.copyFrom(key.putLong(attempt.getEpoch()).putLong(attempt.getNumber()).flip());
  }

  public static boolean isLasting(ByteString key) {
    return !key.isEmpty() && Byte.compareUnsigned(key.byteAt(0), LASTING.byteAt(0)) >= 0;
  }
}
