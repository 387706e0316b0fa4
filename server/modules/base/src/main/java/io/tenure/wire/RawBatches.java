package io.tenure.wire;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/**
 * What an owner sends on a stream of raw sockets. A batch has all that one turn has for the stream,
 * and batches are numbered, so that an edge sees a gap.
 *
 * <p>Batches are a row of frames. Each frame has a byte for its kind, four for the count of its
 * numbers and four for the length of its payload, and then those numbers and that payload. The
 * numbers are the ids of sockets, except in the frame that begins a batch.
 */
public final class RawBatches {
  public enum Kind {
    /** Begins a batch, and has its number. */
    BATCH,
    TEXT,
    BYTES,
    /** Its payload is a {@link RawCalls.Closing}. */
    CLOSE,
    /** The subprotocol of a socket that is being admitted. */
    SUBPROTOCOL,
    /** The owner has ended the stream. */
    END
  }

  private static final Kind[] KINDS = Kind.values();
  private static final int HEAD_BYTES = 1 + 2 * Integer.BYTES;

  public static final ByteString END = frame(Kind.END, new long[0], 0, ByteString.EMPTY);

  private RawBatches() {}

  public static ByteString beginning(long number) {
    return frame(Kind.BATCH, new long[] {number}, 1, ByteString.EMPTY);
  }

  /** It takes the first so many numbers. A large payload is not copied. */
  @SuppressWarnings("EnumOrdinal") // No batch is stored, and new kinds go last.
  public static ByteString frame(Kind kind, long[] numbers, int count, ByteString payload) {
    ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES + count * Long.BYTES);
    head.put((byte) kind.ordinal()).putInt(count).putInt(payload.size());
    for (int i = 0; i < count; i++) {
      head.putLong(numbers[i]);
    }
    return UnsafeByteOperations.unsafeWrap(head.array()).concat(payload);
  }

  /** Goes through frames. One that is malformed reads as the stream's end. */
  public static final class Reader {
    private final ByteString bytes;
    private Kind kind;
    private int numbersAt;
    private int payloadAt;
    private int end;

    public Reader(ByteString bytes) {
      this.bytes = bytes;
    }

    public boolean next() {
      if (end >= bytes.size()) {
        return false;
      }
      int ordinal = bytes.byteAt(end) & 0xff;
      long numberBytes = RawCalls.numberAt(bytes, end + 1, Integer.BYTES) * Long.BYTES;
      long payloadBytes = RawCalls.numberAt(bytes, end + 1 + Integer.BYTES, Integer.BYTES);
      numbersAt = end + HEAD_BYTES;
      if (ordinal < KINDS.length && numbersAt + numberBytes + payloadBytes <= bytes.size()) {
        kind = KINDS[ordinal];
        payloadAt = numbersAt + (int) numberBytes;
        end = payloadAt + (int) payloadBytes;
      } else {
        kind = Kind.END;
        numbersAt = bytes.size();
        payloadAt = numbersAt;
        end = numbersAt;
      }
      return true;
    }

    public Kind kind() {
      return kind;
    }

    public int count() {
      return (payloadAt - numbersAt) / Long.BYTES;
    }

    public long number(int index) {
      return RawCalls.longAt(bytes, numbersAt + index * Long.BYTES);
    }

    public ByteString payload() {
      return bytes.substring(payloadAt, end);
    }
  }
}
