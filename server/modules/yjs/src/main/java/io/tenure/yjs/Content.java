package io.tenure.yjs;

import com.google.protobuf.ByteString;

/** What a struct holds. Its length is the number of clock values that it takes up. */
sealed interface Content {
  // The numbers by which the format tells the kinds apart.
  int COLLECTED = 0;
  int DELETED = 1;
  int JSON_VALUES = 2;
  int BINARY = 3;
  int TEXT = 4;
  int EMBED = 5;
  int FORMAT = 6;
  int NESTED_TYPE = 7;
  int VALUES = 8;
  int SUBDOCUMENT = 9;
  int GAP = 10;

  int kind();

  long length();

  Content slice(long from, long to);

  void write(Encoder out);

  /** No less than it takes to write, not counting its length. */
  long mostBytes();

  /** Only a length: the kind is {@link #COLLECTED}, {@link #DELETED} or {@link #GAP}. */
  record Absent(int kind, long length) implements Content {
    @Override
    public Content slice(long from, long to) {
      return new Absent(kind, to - from);
    }

    @Override
    public void write(Encoder out) {
      out.number(length);
    }

    @Override
    public long mostBytes() {
      return 0;
    }
  }

  /** Its length is in UTF-16 units, as in JavaScript. */
  record Text(String text) implements Content {
    @Override
    public int kind() {
      return TEXT;
    }

    @Override
    public long length() {
      return text.length();
    }

    /** Like Yjs, it replaces each half of a surrogate pair that is cut in two. */
    @Override
    public Content slice(long from, long to) {
      var part = new StringBuilder().append(text, (int) from, (int) to);
      if (Character.isLowSurrogate(part.charAt(0))) {
        part.setCharAt(0, '\ufffd');
      }
      if (Character.isHighSurrogate(part.charAt(part.length() - 1))) {
        part.setCharAt(part.length() - 1, '\ufffd');
      }
      return new Text(part.toString());
    }

    @Override
    public void write(Encoder out) {
      out.string(text);
    }

    @Override
    public long mostBytes() {
      return 3L * text.length();
    }
  }

  /** An array's elements or a map's value, still encoded. A slice shares the bytes of its whole. */
  final class Values implements Content {
    /** A value of one byte is still a step for each reader, so a chunk may not hold too many. */
    private static final int OVERHEAD_BYTES = 16;

    private final int kind;
    private final ByteString source;

    /** Where each value starts in the source, and then where the last one ends. */
    private final int[] positions;

    private final int first;
    private final int count;

    private Values(int kind, ByteString source, int[] positions, int first, int count) {
      this.kind = kind;
      this.source = source;
      this.positions = positions;
      this.first = first;
      this.count = count;
    }

    @Override
    public int kind() {
      return kind;
    }

    @Override
    public long length() {
      return count;
    }

    @Override
    public Content slice(long from, long to) {
      return new Values(kind, source, positions, first + (int) from, (int) (to - from));
    }

    @Override
    public void write(Encoder out) {
      out.number(count).raw(encoded());
    }

    @Override
    public long mostBytes() {
      return positions[first + count] - positions[first] + (long) count * OVERHEAD_BYTES;
    }

    ByteString encoded() {
      return source.substring(positions[first], positions[first + count]);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Values that && kind == that.kind && encoded().equals(that.encoded());
    }

    @Override
    public int hashCode() {
      return encoded().hashCode();
    }
  }

  /** Any of the kinds that cannot be divided, still encoded. */
  record Single(int kind, ByteString encoded) implements Content {
    @Override
    public long length() {
      return 1;
    }

    @Override
    public Content slice(long from, long to) {
      return this;
    }

    @Override
    public void write(Encoder out) {
      out.raw(encoded);
    }

    @Override
    public long mostBytes() {
      return encoded.size();
    }
  }

  /** For any kind but the two of {@link Values}. */
  static Content read(int kind, Decoder in) {
    return switch (kind) {
      case COLLECTED, DELETED, GAP -> new Absent(kind, in.number());
      case TEXT -> new Text(in.string());
      default -> readSingle(kind, in);
    };
  }

  static Content readValues(int kind, int count, Decoder in) {
    int[] positions = new int[count + 1];
    for (int index = 0; index < count; index++) {
      positions[index] = in.position();
      if (kind == VALUES) {
        in.skipValue();
      } else {
        String text = in.string();
        in.checkJson(text.equals("undefined") ? "null" : text);
      }
    }
    positions[count] = in.position();
    return new Values(kind, in.source(), positions, 0, count);
  }

  private static Content readSingle(int kind, Decoder in) {
    int start = in.position();
    switch (kind) {
      case BINARY -> in.bytes();
      case EMBED -> in.json();
      case FORMAT -> {
        in.string();
        in.json();
      }
      case NESTED_TYPE -> {
        // There are seven types. An XML element (3) and an XML hook (5) have a name.
        long type = in.number();
        if (type == 3 || type == 5) {
          in.string();
        } else if (type > 6) {
          throw new MalformedException("a nested type is unknown");
        }
      }
      case SUBDOCUMENT -> {
        in.string();
        in.skipValue();
      }
      default -> throw new MalformedException("a struct is of an unknown kind");
    }
    return new Single(kind, in.since(start));
  }
}
