package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.runtime.sandbox.StopCheck;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Reads an update in version 1 of Yjs's format, which is what y-websocket speaks. It goes a step at
 * a time, so that a large update can be read with pauses. Throws {@link MalformedException},
 * perhaps after it has passed on a part of the update.
 */
final class UpdateReader {
  /** The clocks from {@code start} up to but not including {@code end}. */
  record Deletion(long client, long start, long end) {}

  /** A place between two steps, from which structs can be {@linkplain #readAgain read again}. */
  record Bookmark(ByteString update, int position, long valuesLeft) {}

  /** A struct with more values is read as several, which mean the same together. */
  private static final int MOST_VALUES_PER_STEP = 4096;

  private final Decoder in;
  private final BiConsumer<Struct, UpdateReader> structs;
  private final Consumer<Deletion> deletions;
  private final IntFunction<Content> contentReader = this::readContent;

  private int positionOfLastStep;
  private boolean isInDeletions;
  private long sectionsLeft;
  private long entriesLeft;
  private long valuesLeft;
  private long client;
  private long clock;
  private Struct previous;

  UpdateReader(ByteString update, Consumer<Struct> structs, Consumer<Deletion> deletions) {
    this(new Decoder(update), structs, deletions);
  }

  private UpdateReader(Decoder in, Consumer<Struct> structs, Consumer<Deletion> deletions) {
    this(in, in.number(), (struct, _) -> structs.accept(struct), deletions);
  }

  private UpdateReader(
      Decoder in,
      long sections,
      BiConsumer<Struct, UpdateReader> structs,
      Consumer<Deletion> deletions) {
    this.in = in;
    this.structs = structs;
    this.deletions = deletions;
    this.sectionsLeft = sections;
  }

  static void read(ByteString update, Consumer<Struct> structs, Consumer<Deletion> deletions) {
    read(new Decoder(update), (struct, _) -> structs.accept(struct), deletions);
  }

  /** Passes on the reader with each struct, so that it can be asked for the struct's place. */
  static void read(
      Decoder in, BiConsumer<Struct, UpdateReader> structs, Consumer<Deletion> deletions) {
    var reader = new UpdateReader(in, in.number(), structs, deletions);
    while (reader.hasNext()) {
      reader.next();
    }
  }

  /**
   * Reads the structs that follow a bookmark in the same section, up to a clock. They have been
   * read before, so their JSON is not checked.
   *
   * @param previous the struct that ended at the bookmark, or a slice that has its end
   */
  static void readAgain(Bookmark from, Struct previous, long endClock, Consumer<Struct> structs) {
    var in = new Decoder(from.update.substring(from.position), /* checksJson= */ false);
    var reader = new UpdateReader(in, 0, (struct, _) -> structs.accept(struct), _ -> {});
    reader.entriesLeft = Long.MAX_VALUE;
    reader.valuesLeft = from.valuesLeft;
    reader.client = previous.id().client();
    reader.clock = previous.end();
    reader.previous = previous;
    while (reader.clock < endClock) {
      reader.next();
    }
  }

  /** Returns the rest of the update, which is its deletions, unread. */
  static ByteString readStructs(ByteString update, Consumer<Struct> structs) {
    var reader = new UpdateReader(update, structs, _ -> {});
    while (!reader.isAtEndOfSections()) {
      reader.next();
    }
    return update.substring(reader.position());
  }

  /** Reads only as far as the first struct that matches, and does not check JSON. */
  static boolean hasStruct(ByteString update, Predicate<Struct> matches) {
    boolean[] isFound = {false};
    var reader =
        new UpdateReader(
            new Decoder(update, /* checksJson= */ false),
            struct -> isFound[0] = matches.test(struct),
            _ -> {});
    while (!isFound[0] && !reader.isAtEndOfSections()) {
      reader.next();
    }
    return isFound[0];
  }

  boolean hasNext() {
    return !(isInDeletions && isAtEndOfSections());
  }

  /** How many bytes have been read. */
  int position() {
    return in.position();
  }

  Bookmark bookmark() {
    return new Bookmark(in.source(), in.position(), valuesLeft);
  }

  /** Whether the last step began at this position of this very update. */
  @SuppressWarnings("ReferenceEquality")
  boolean hasJustReadFrom(ByteString update, int position) {
    return in.source() == update && positionOfLastStep == position;
  }

  /** Reads one struct, one deletion or one header. */
  void next() {
    StopCheck.checkLoop();
    positionOfLastStep = in.position();
    if (valuesLeft > 0) {
      passOn(previous.followedBy(readValues(previous.content().kind())));
    } else if (entriesLeft > 0) {
      entriesLeft--;
      readEntry();
    } else if (sectionsLeft > 0) {
      sectionsLeft--;
      readSectionHeader();
    } else {
      isInDeletions = true;
      sectionsLeft = in.number();
    }
  }

  private boolean isAtEndOfSections() {
    return valuesLeft == 0 && entriesLeft == 0 && sectionsLeft == 0;
  }

  private void readSectionHeader() {
    if (isInDeletions) {
      client = in.number();
      entriesLeft = in.number();
    } else {
      entriesLeft = in.number();
      client = in.number();
      clock = in.number();
    }
  }

  private void readEntry() {
    if (isInDeletions) {
      long start = in.number();
      deletions.accept(new Deletion(client, start, inRange(start + in.number())));
    } else {
      passOn(Struct.read(new Struct.Id(client, clock), in, contentReader));
    }
  }

  private Content readContent(int kind) {
    if (kind != Content.VALUES && kind != Content.JSON_VALUES) {
      return Content.read(kind, in);
    }
    valuesLeft = in.number();
    return readValues(kind);
  }

  private Content readValues(int kind) {
    int count = (int) Math.min(valuesLeft, MOST_VALUES_PER_STEP);
    valuesLeft -= count;
    return Content.readValues(kind, count, in);
  }

  private void passOn(Struct struct) {
    previous = struct;
    clock = inRange(struct.end());
    if (struct.content().kind() != Content.GAP) {
      structs.accept(struct, this);
    }
  }

  private static long inRange(long clock) {
    if (clock > Decoder.MAX_NUMBER) {
      throw new MalformedException("a clock is too large");
    }
    return clock;
  }
}
