package io.tenure.yjs;

import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * A run of things that one client inserted, and where it inserted them.
 *
 * @param id that of its first element. The others follow by clock
 * @param left the element that was to its left at the time, or null
 * @param right the element that was to its right at the time, or null
 * @param parent its type and key, still encoded. It is empty if a neighbour implies them
 * @param isInMap whether it is a map's value, and not part of a sequence
 */
record Struct(Id id, Id left, Id right, ByteString parent, boolean isInMap, Content content) {
  record Id(long client, long clock) {}

  private static final int HAS_LEFT = 0x80;
  private static final int HAS_RIGHT = 0x40;
  private static final int IS_IN_MAP = 0x20;
  private static final int KIND = 0x1f;

  /** The first byte, two ids and a length. */
  private static final int MOST_HEADER_BYTES = 1 + 5 * Long.BYTES;

  /** Reads the place here, and has the content of its kind read by the caller. */
  static Struct read(Id id, Decoder in, IntFunction<Content> content) {
    int info = in.oneByte();
    int kind = info & KIND;
    if (kind == Content.COLLECTED || info == Content.GAP) {
      return placeless(id, content.apply(kind));
    }
    if (kind == Content.GAP) {
      throw new MalformedException("a gap has a place");
    }
    Id left = (info & HAS_LEFT) == 0 ? null : readEarlier(id, in);
    Id right = (info & HAS_RIGHT) == 0 ? null : readEarlier(id, in);
    boolean isInMap = (info & IS_IN_MAP) != 0;
    int start = in.position();
    if (left == null && right == null) {
      boolean isTopLevel = in.number() == 1;
      var _ = isTopLevel ? in.string() : readEarlier(id, in);
      if (isInMap) {
        in.string();
      }
    }
    return new Struct(id, left, right, in.since(start), isInMap, content.apply(kind));
  }

  /** Yjs would throw on a struct that depends on itself, in every client that received it. */
  private static Id readEarlier(Id own, Decoder in) {
    var other = new Id(in.number(), in.number());
    if (other.client == own.client && other.clock >= own.clock) {
      throw new MalformedException("a struct refers to its own future");
    }
    return other;
  }

  static Struct placeless(Id id, Content content) {
    return new Struct(id, null, null, ByteString.EMPTY, false, content);
  }

  /** Stands for clocks that an update passes over. */
  static Struct gap(long client, long from, long to) {
    return placeless(new Id(client, from), new Content.Absent(Content.GAP, to - from));
  }

  /** The struct that goes on where this one ends, as if the two had been cut from one. */
  Struct followedBy(Content rest) {
    var last = new Id(id.client, end() - 1);
    return new Struct(new Id(id.client, end()), last, right, ByteString.EMPTY, isInMap, rest);
  }

  void write(Encoder out) {
    int neighbours = (left == null ? 0 : HAS_LEFT) | (right == null ? 0 : HAS_RIGHT);
    out.oneByte(content.kind() | neighbours | (isInMap ? IS_IN_MAP : 0));
    if (left != null) {
      out.number(left.client).number(left.clock);
    }
    if (right != null) {
      out.number(right.client).number(right.clock);
    }
    content.write(out.raw(parent));
  }

  /** The struct that holds its type. Null if that is a top-level one, or a neighbour implies it. */
  Id parentId() {
    if (parent.isEmpty()) {
      return null;
    }
    var in = new Decoder(parent);
    return in.number() == 1 ? null : new Id(in.number(), in.number());
  }

  long start() {
    return id.clock;
  }

  long end() {
    return id.clock + content.length();
  }

  long mostBytes() {
    return MOST_HEADER_BYTES + parent.size() + content.mostBytes();
  }

  /** The part between two clocks. Within a run, each element was inserted after the one before. */
  Struct slice(long from, long to) {
    if (from == start() && to == end()) {
      return this;
    }
    Content part = content.slice(from - start(), to - start());
    var partId = new Id(id.client, from);
    return from == start() || content.kind() == Content.COLLECTED
        ? new Struct(partId, left, right, parent, isInMap, part)
        : new Struct(partId, new Id(id.client, from - 1), right, ByteString.EMPTY, isInMap, part);
  }

  /** A clock near the middle at which it can be cut without harm, or its end if there is none. */
  long middle() {
    long half = Math.ceilDiv(content.length(), 2);
    boolean cutsPair =
        content instanceof Content.Text(String text)
            && half > 0
            && Character.isHighSurrogate(text.charAt((int) half - 1));
    return start() + half + (cutsPair ? 1 : 0);
  }

  /**
   * Whether this is exactly what {@link #slice} would make of a run that went on from the other.
   */
  boolean continues(Struct before) {
    return before.end() == start()
        && before.content.kind() == content.kind()
        && (content.kind() == Content.COLLECTED
            || (new Id(id.client, start() - 1).equals(left)
                && Objects.equals(right, before.right)));
  }

  /** Its place has to stay when it is deleted, because later structs may refer to it. */
  Struct emptied() {
    return content instanceof Content.Absent
        ? this
        : with(new Content.Absent(Content.DELETED, content.length()));
  }

  Struct with(Content other) {
    return new Struct(id, left, right, parent, isInMap, other);
  }
}
