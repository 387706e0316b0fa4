package io.tenure.yjs;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;

/** Reads an update in version 1 of Yjs's format, which is what y-websocket speaks. */
final class UpdateReader {
  /** The clocks from {@code start} up to but not including {@code end}. */
  record Deletion(long client, long start, long end) {}

  private UpdateReader() {}

  /** Throws {@link MalformedException}, perhaps after it has passed on a part of the update. */
  static void read(ByteString update, Consumer<Struct> structs, Consumer<Deletion> deletions) {
    var in = new Decoder(update);
    for (long sections = in.number(); sections > 0; sections--) {
      long count = in.number();
      long client = in.number();
      for (long clock = in.number(); count > 0; count--) {
        Struct struct = Struct.read(new Struct.Id(client, clock), in);
        clock = inRange(struct.end());
        if (struct.content().kind() != Content.GAP) {
          structs.accept(struct);
        }
      }
    }
    for (long sections = in.number(); sections > 0; sections--) {
      long client = in.number();
      for (long count = in.number(); count > 0; count--) {
        long start = in.number();
        deletions.accept(new Deletion(client, start, inRange(start + in.number())));
      }
    }
  }

  private static long inRange(long clock) {
    if (clock > Decoder.MAX_NUMBER) {
      throw new MalformedException("a clock is too large");
    }
    return clock;
  }
}
