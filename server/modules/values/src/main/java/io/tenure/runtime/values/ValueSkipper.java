package io.tenure.runtime.values;

/** Moves past a stored value. It needs none of the value's classes, which the jar may lack. */
final class ValueSkipper {
  private ValueSkipper() {}

  static void skip(ByteSource in) {
    skipTagged(in.readByte() & ~Tag.REFERENCED, in);
  }

  /** For a value whose tag has been read. */
  static void skipTagged(int tag, ByteSource in) {
    switch (tag) {
      case Tag.NULL -> {}
      case Tag.STRING, Tag.BYTES, Tag.ENUM -> in.skipBytes();
      case Tag.REFERENCE -> in.readCount();
      case Tag.ARRAY -> skip(in, in.readCount());
      case Tag.CONVERTED -> {
        in.readByte();
        skip(in);
      }
      case Tag.SUBTYPE -> skipNamed(in, 1);
      case Tag.STRUCT -> skipNamed(in, in.readCount());
      case Tag.CONTAINER -> {
        Container container = Container.withId(in.readByte());
        skip(in, container.hasComparator ? 1 : 0);
        skip(in, in.readCount() * (container.holdsPairs ? 2 : 1));
      }
      default -> Scalars.read(tag, in);
    }
  }

  private static void skip(ByteSource in, int count) {
    for (int i = 0; i < count; i++) {
      skip(in);
    }
  }

  private static void skipNamed(ByteSource in, int count) {
    for (int i = 0; i < count; i++) {
      in.skipBytes();
      skip(in);
    }
  }
}
