package io.tenure.yjs;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;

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

  /** In Base64, so much still fits into a call's 1 MiB. */
  public static final int MAX_PART_BYTES = 750 << 10;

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
    Encoder out =
        switch (kind) {
          case STATE -> new Encoder().number(SYNC).number(0);
          case MISSING_UPDATES -> new Encoder().number(SYNC).number(1);
          case UPDATE -> new Encoder().number(SYNC).number(2);
          case AWARENESS -> new Encoder().number(AWARENESS);
          case OTHER -> throw new IllegalArgumentException("this kind is only ever received");
        };
    return out.bytes(UnsafeByteOperations.unsafeWrap(body)).finish();
  }

  public static boolean insertsAnything(ByteString update) {
    return new Decoder(update).number() > 0;
  }

  /** Divides a large update into several that mean the same together, so that turns stay short. */
  public static List<ByteString> inParts(ByteString update) {
    if (update.size() <= Yjs.CHUNK_BYTES / 2 || !insertsAnything(update)) {
      return List.of(update);
    }
    var parts = new UpdateWriter(Yjs.CHUNK_BYTES);
    UpdateReader.read(update, parts::add, parts::add);
    return parts.finish();
  }
}
