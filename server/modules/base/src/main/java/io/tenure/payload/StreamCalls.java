package io.tenure.payload;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;

/**
 * How the body that an effect writes gets to an edge. The edge takes a seat in the object's room as
 * a socket does, and gives the host credit with calls from that seat. The host sends pieces of the
 * body to the seat as direct messages, as far as the credit goes.
 */
public final class StreamCalls {
  /** Takes a {@link Credit}. It runs none of the object's code, and writes nothing. */
  public static final String READ = "readStream()";

  /** A reader repeats its credit so often. One that is silent for three times as long has gone. */
  public static final Duration RENEWAL = Duration.ofSeconds(10);

  /** In place of an offset: the reader has gone. */
  public static final long NO_MORE = -1;

  private StreamCalls() {}

  /**
   * The seat may be sent the body up to this offset. The first seat that says so is the only
   * reader.
   */
  public record Credit(String effectKey, long seat, long upToOffset) {
    private static final int HEAD_BYTES = 2 * Long.BYTES;

    public ByteString encode() {
      ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES).putLong(seat).putLong(upToOffset);
      return ByteString.copyFrom(head.flip()).concat(ByteString.copyFromUtf8(effectKey));
    }

    public static Optional<Credit> in(ByteString bytes) {
      if (bytes.size() < HEAD_BYTES) {
        return Optional.empty();
      }
      ByteBuffer head = bytes.substring(0, HEAD_BYTES).asReadOnlyByteBuffer();
      return Optional.of(
          new Credit(bytes.substring(HEAD_BYTES).toStringUtf8(), head.getLong(), head.getLong()));
    }
  }

  /** What follows a piece. */
  public enum Sequel {
    MORE,
    END,
    /** The body is incomplete, and will stay so. */
    BREAK
  }

  /** By its offset, the reader notices a piece that was lost. */
  public record Piece(long offset, ByteString bytes, Sequel sequel) {
    private static final int HEAD_BYTES = Long.BYTES + 1;

    public ByteString encode() {
      ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES).putLong(offset);
      head.put((byte) sequel.name().charAt(0));
      return ByteString.copyFrom(head.flip()).concat(bytes);
    }

    /** Anything malformed breaks the body off. */
    public static Piece in(ByteString message) {
      if (message.size() < HEAD_BYTES) {
        return new Piece(0, ByteString.EMPTY, Sequel.BREAK);
      }
      ByteBuffer head = message.substring(0, HEAD_BYTES).asReadOnlyByteBuffer();
      long offset = head.getLong();
      Sequel sequel =
          switch (head.get()) {
            case 'M' -> Sequel.MORE;
            case 'E' -> Sequel.END;
            default -> Sequel.BREAK;
          };
      return new Piece(offset, message.substring(HEAD_BYTES), sequel);
    }
  }
}
