package io.tenure.runtime.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the writer of a stored value knew about some of its parts, and a reader cannot work out.
 *
 * <p>The notes follow the value, where readers that know nothing of them never look. This is a
 * stored format. It begins with a count, and the offset and the name of each part that was one of
 * its class's {@link Singletons}. The remaining bytes list the members that are <em>unset</em>,
 * each as its distance from the one before. A member is unset if the writer's class would give it
 * the same value if it were absent, so that an older jar erases nothing by dropping it.
 *
 * <p>Among the singletons, a number in a Kotlin class has the name of what it stands for, such as a
 * Duration. An empty name at offset 0 or 1, where no part starts, says that every other number
 * means itself. Any value with a number or an unset member has it, and its offset tells the {@link
 * Writer}.
 */
final class Notes {
  /** How the release that wrote the notes found out which members are unset. */
  enum Writer {
    /** It took most nulls and zeros for unset, named no number, and wrote no empty name. */
    ASSUMED_ZEROS,

    /** It went by the code of constructors, and wrote the empty name at offset 0. */
    INFERRED_DEFAULTS,

    /** It went by {@link Defaults}. */
    KNEW_DEFAULTS
  }

  private static final int MARK = 1;
  private static final Map<Integer, String> ONLY_PLAIN_NUMBERS = Map.of(MARK, "");

  private Map<Integer, String> singletons = Map.of();
  private final BitSet unset = new BitSet();

  /** Reads from the end of a value to the end of the bytes. */
  static Notes read(ByteSource in) {
    var notes = new Notes();
    for (int count = in.isAtEnd() ? 0 : in.readCount(); count > 0; count--) {
      notes.addSingleton(in.readCount(), in.readText());
    }
    for (int offset = 0; !in.isAtEnd(); ) {
      offset += in.readCount();
      notes.unset.set(offset);
    }
    return notes;
  }

  /** Leaves out the unset members that do not fit, which only makes an older jar more careful. */
  void write(ByteSink out) {
    if (singletons.isEmpty() && !out.hasRoomFor(1)) {
      return;
    }
    out.writeUnsigned(singletons.size());
    singletons.forEach(
        (offset, name) -> {
          out.writeUnsigned(offset);
          out.writeBytes(name.getBytes(UTF_8));
        });
    int last = 0;
    for (int next = unset.nextSetBit(0);
        next >= 0 && out.hasRoomFor(Integer.BYTES);
        next = unset.nextSetBit(next + 1)) {
      out.writeUnsigned(next - last);
      last = next;
    }
  }

  void addSingleton(int offset, String name) {
    singletons = singletons instanceof TreeMap ? singletons : new TreeMap<>(singletons);
    singletons.put(offset, name);
  }

  void addMeaning(int offset, String meaning) {
    if (singletons.isEmpty()) {
      singletons = ONLY_PLAIN_NUMBERS;
    } else if (!singletons.containsKey(MARK)) {
      addSingleton(MARK, "");
    }
    if (!meaning.isEmpty()) {
      addSingleton(offset, meaning);
    }
  }

  /** It is empty for a number that means itself, and null if the writer did not say. */
  String meaningAt(int offset) {
    return singletons.getOrDefault(offset, writer() == Writer.ASSUMED_ZEROS ? null : "");
  }

  void addUnset(int offset) {
    unset.set(offset);
    addMeaning(offset, "");
  }

  Writer writer() {
    if (singletons.containsKey(MARK)) {
      return Writer.KNEW_DEFAULTS;
    }
    return singletons.containsKey(0) ? Writer.INFERRED_DEFAULTS : Writer.ASSUMED_ZEROS;
  }

  /** Null if the part at this offset was no singleton. */
  String singletonAt(int offset) {
    return singletons.get(offset);
  }

  /** Those of the singletons, and of the numbers that have a meaning. */
  Stream<Integer> offsetsOfNames() {
    return singletons.keySet().stream();
  }

  boolean isEmpty() {
    return singletons.isEmpty() && unset.isEmpty();
  }

  boolean isUnset(int offset) {
    return unset.get(offset);
  }
}
