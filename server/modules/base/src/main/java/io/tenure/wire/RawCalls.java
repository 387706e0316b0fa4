package io.tenure.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CodingErrorAction;

/**
 * The arguments of an edge's calls for raw sockets. All are ordered calls of a subscription, have
 * no key, and are never sent again once they may have run. A message's arguments are its own bytes.
 * A successful reply's value is {@link RawBatches}.
 *
 * <p>The raw sockets of one room on one lane form a <em>stream</em>, which has an id like a
 * socket's. It is the socket of the calls that resume and end it.
 */
public final class RawCalls {
  /** The code for a socket that has gone without a close frame. */
  public static final int LOST = 1006;

  /** The codes with which Tenure closes a socket, and after which its client should reconnect. */
  public static final int FAILED = 1011;

  public static final int RECONNECT = 1012;
  public static final int TRY_LATER = 1013;

  /** The object has thrown a rejection. */
  public static final int REJECTED = 4409;

  private static final int MOST_REASON_BYTES = 123;

  /**
   * How far a stream has got: the number of its last batch, and the epoch of the owner that gave
   * that number. A new owner counts on from what was saved, so a number alone may be used twice.
   */
  public record Place(long epoch, long number) {
    /** Where an edge stands that has not heard of its stream yet. */
    public static final Place START = new Place(0, 0);

    public boolean isBefore(Place other) {
      return epoch < other.epoch || (epoch == other.epoch && number < other.number);
    }
  }

  /** Why a socket closes. */
  public record Closing(int code, String reason) {
    /** The code, and then as much of the reason as a close frame holds. */
    public ByteString toBytes() {
      ByteBuffer bytes = ByteBuffer.allocate(Short.BYTES + MOST_REASON_BYTES);
      var _ =
          UTF_8
              .newEncoder()
              .onMalformedInput(CodingErrorAction.REPLACE)
              .encode(CharBuffer.wrap(reason), bytes.putShort((short) code), true);
      return ByteString.copyFrom(bytes.flip());
    }

    public static Closing in(ByteString bytes) {
      return bytes.size() < Short.BYTES
          ? new Closing(LOST, "")
          : new Closing(
              (int) numberAt(bytes, 0, Short.BYTES), bytes.substring(Short.BYTES).toStringUtf8());
    }

    /** For a message or an admission whose call has not succeeded. */
    public static Closing after(Status status, ByteString value) {
      return switch (status) {
        case REJECTED -> new Closing(REJECTED, Rejections.decode(value).getDetail());
        case OBJECT_FAILED -> new Closing(FAILED, value.toStringUtf8());
        case OVERLOADED -> new Closing(TRY_LATER, value.toStringUtf8());
        default -> new Closing(RECONNECT, "a message may have been lost; connect again");
      };
    }
  }

  private RawCalls() {}

  public static ByteString resumeAt(Place place) {
    return bytesOf(place.epoch).concat(bytesOf(place.number));
  }

  public static Place placeIn(ByteString resume) {
    return new Place(longAt(resume, 0), longAt(resume, Long.BYTES));
  }

  /** The JSON is the arguments of {@code onConnect}. */
  public static ByteString connectTo(long stream, ByteString json) {
    return bytesOf(stream).concat(json);
  }

  public static long streamIn(ByteString connect) {
    return longAt(connect, 0);
  }

  public static ByteString jsonIn(ByteString connect) {
    return connect.substring(Math.min(Long.BYTES, connect.size()));
  }

  public static ByteString bytesOf(long number) {
    return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
  }

  /** Bytes that are missing count as 0, so what another node sends cannot make this throw. */
  public static long longAt(ByteString bytes, int at) {
    return numberAt(bytes, at, Long.BYTES);
  }

  static long numberAt(ByteString bytes, int at, int length) {
    long number = 0;
    for (int i = at; i < at + length; i++) {
      number = number << Byte.SIZE | (i < bytes.size() ? bytes.byteAt(i) & 0xff : 0);
    }
    return number;
  }
}
