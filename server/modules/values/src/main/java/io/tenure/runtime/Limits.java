package io.tenure.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

/** What one turn may produce, so that it fits into the host's messages and a shard's log. */
public final class Limits {
  public static final int FIELD_NAME_BYTES = 255;
  public static final int MAP_KEY_BYTES = 4 << 10;

  /** For a stored value or an event: twice a request's body, so that a whole one can be wrapped. */
  public static final int VALUE_BYTES = 2 << 20;

  /** For the data that comes with a rejection. */
  public static final int REJECTION_BYTES = 64 << 10;

  public static final int RESULT_BYTES = 16 << 20;

  /** For what an object passes to another, or to an effect: as much as a request's body. */
  public static final int ARGUMENT_BYTES = 1 << 20;

  /** How many of an object's messages and effects may be unfinished at once. */
  public static final int OUTBOX_ITEMS = 10_000;

  public static final int OUTBOX_BYTES = 8 << 20;

  /** For a turn's keys, values and events together. */
  public static final int WRITTEN_BYTES = 16 << 20;

  /** For what all of a turn's callees write. They hold it in memory, and all save it at once. */
  public static final int CALLEES_WRITTEN_BYTES = 2 * WRITTEN_BYTES;

  /** What each write counts for beyond its bytes, since millions of tiny ones are not cheap. */
  public static final int WRITE_OVERHEAD_BYTES = 32;

  /** How many maps a turn may clear. A shard refuses a batch in which an object clears more. */
  public static final int CLEARED_MAPS = 1 << 10;

  private static final int QUOTED_CHARS = 1_000;

  private Limits() {}

  /** Cuts text that goes into an error's detail, and makes it fit for UTF-8. */
  public static String shorten(String text) {
    String start = text.length() > QUOTED_CHARS ? text.substring(0, QUOTED_CHARS) + "..." : text;
    return new String(start.getBytes(UTF_8), UTF_8);
  }
}
