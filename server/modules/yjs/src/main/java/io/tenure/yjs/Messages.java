package io.tenure.yjs;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.OptionalLong;

/** The messages of the y-websocket protocol. Each is one binary frame. */
public final class Messages {
  /** What a message is for. */
  public enum Kind {
    /** The handshake's first step: a state vector. */
    STATE,
    /** Its second step: what the sender of that state vector lacks. */
    MISSING_UPDATES,
    UPDATE,
    AWARENESS,
    OTHER
  }

  public record Message(Kind kind, ByteString body) {}

  private static final int SYNC = 0;
  private static final int AWARENESS = 1;

  /** It says that nobody's awareness has changed. */
  public static final ByteString KEEP_ALIVE = of(Kind.AWARENESS, new byte[] {0});

  private Messages() {}

  public static Message parse(ByteString frame) {
    var in = new Decoder(frame);
    long protocol = in.number();
    if (protocol == AWARENESS) {
      return new Message(Kind.AWARENESS, in.bytes());
    }
    if (protocol != SYNC) {
      return new Message(Kind.OTHER, ByteString.EMPTY);
    }
    long step = in.number();
    Kind kind = step == 0 ? Kind.STATE : step == 1 ? Kind.MISSING_UPDATES : Kind.UPDATE;
    if (step > 2) {
      throw new MalformedException("a message is of an unknown kind");
    }
    return new Message(kind, in.bytes());
  }

  public static ByteString of(Kind kind, byte[] body) {
    return of(kind, UnsafeByteOperations.unsafeWrap(body));
  }

  /** A large body is not copied. */
  public static ByteString of(Kind kind, ByteString body) {
    Encoder out =
        switch (kind) {
          case STATE -> new Encoder().number(SYNC).number(0);
          case MISSING_UPDATES -> new Encoder().number(SYNC).number(1);
          case UPDATE -> new Encoder().number(SYNC).number(2);
          case AWARENESS -> new Encoder().number(AWARENESS);
          case OTHER -> throw new IllegalArgumentException("this kind is only ever received");
        };
    return out.number(body.size()).finish().concat(body);
  }

  /** Whether this is the state vector of a document in which nothing has ever been inserted. */
  public static boolean isEmptyState(ByteString state) {
    return state.size() == 1 && state.byteAt(0) == 0;
  }

  public static boolean insertsAnything(ByteString update) {
    return new Decoder(update).number() > 0;
  }

  static boolean deletesAnything(ByteString update) {
    return new Decoder(UpdateReader.readStructs(update, _ -> {})).number() > 0;
  }

  /**
   * The event that stands for a large update: it is in the chunks from this one on. It is an empty
   * update with the number after it. No client can forge one, since what is empty is never emitted.
   */
  static byte[] notice(long firstChunk) {
    return new Encoder().number(0).number(0).number(firstChunk).finish().toByteArray();
  }

  /** The chunk that this event names, if it is a {@link #notice} and not an update. */
  public static OptionalLong noticeIn(byte[] event) {
    var in = new Decoder(UnsafeByteOperations.unsafeWrap(event));
    boolean hasStructs = in.number() > 0;
    boolean isEmpty = !hasStructs && in.number() == 0;
    return isEmpty ? OptionalLong.of(in.number()) : OptionalLong.empty();
  }
}
