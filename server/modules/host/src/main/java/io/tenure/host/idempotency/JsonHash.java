package io.tenure.host.idempotency;

import static io.tenure.wire.Hashes.FNV_BASIS;

import com.google.protobuf.ByteString;
import io.tenure.runtime.outgoing.MarkedSets;
import io.tenure.runtime.values.ByteSpan;
import io.tenure.wire.Hashes;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;

/**
 * Hashes JSON where it lies, so that spacing, escapes and the order of members make no difference.
 * Records of keys store the result, so it must never change.
 *
 * <p>A string is the hash of its text, plus one. Any other scalar is the hash of its spelling. An
 * object is the sum of its members, and an array is a chain of its elements. This decides nothing
 * about which arguments a method takes. Its binder does that.
 */
final class JsonHash {
  /** The text is no JSON, has a member twice, or is nested more deeply than arguments may be. */
  static final class Malformed extends RuntimeException {
    private Malformed() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  static final long EMPTY_OBJECT = 1;

  private static final long EMPTY_ARRAY = 2;
  private static final int MOST_DEPTH = 500;
  private static final int END = -1;
  private static final long MARK = Hashes.of(MarkedSets.MARK) + 1;

  private static final ThreadLocal<long[]> NAMES = ThreadLocal.withInitial(() -> new long[48]);

  private final byte[] text;
  private final int end;

  /** Whether an array that begins with {@link MarkedSets#MARK} is a set, whose order is ignored. */
  private final boolean hasMarks;

  /** The hashes of the names so far in the objects that are open, as far as they fit. */
  private final long[] names = NAMES.get();

  private int nameCount;
  private int at;

  JsonHash(ByteString json, boolean hasMarks) {
    var span = new ByteSpan(json);
    this.text = span.array();
    this.at = span.start();
    this.end = span.end();
    this.hasMarks = hasMarks;
  }

  static long ofMember(long name, long value) {
    return Hashes.mix(name * 31 + value);
  }

  boolean isAtEnd() {
    return peek() == END;
  }

  /** The hash of a value that is all of the text. */
  long whole() {
    long hash = value();
    require(isAtEnd());
    return hash;
  }

  /** The hash of the next value, whatever follows it. */
  long value() {
    return value(0);
  }

  private long value(int depth) {
    return switch (peek()) {
      case '{' -> object(depth + 1);
      case '[' -> array(depth + 1);
      case '"' -> string(/* isName= */ false) + 1;
      case 't' -> word("true");
      case 'f' -> word("false");
      case 'n' -> word("null");
      default -> number();
    };
  }

  private long object(int depth) {
    require(depth <= MOST_DEPTH);
    at++;
    long sum = EMPTY_OBJECT;
    if (takes('}')) {
      return sum;
    }
    int firstName = nameCount;
    Set<Long> furtherNames = null;
    do {
      require(peek() == '"');
      long name = string(/* isName= */ true);
      for (int i = firstName; i < nameCount; i++) {
        require(names[i] != name);
      }
      if (nameCount < names.length) {
        names[nameCount++] = name;
      } else {
        furtherNames = furtherNames != null ? furtherNames : new HashSet<>();
        require(furtherNames.add(name));
      }
      require(takes(':'));
      sum += ofMember(name, value(depth));
    } while (takes(','));
    require(takes('}'));
    nameCount = firstName;
    return sum;
  }

  private long array(int depth) {
    require(depth <= MOST_DEPTH);
    at++;
    if (takes(']')) {
      return EMPTY_ARRAY;
    }
    long first = value(depth);
    boolean isSet = hasMarks && first == MARK;
    long chain = append(EMPTY_ARRAY, first, isSet);
    while (takes(',')) {
      chain = append(chain, value(depth), isSet);
    }
    require(takes(']'));
    return chain;
  }

  private static long append(long chain, long element, boolean isSet) {
    return isSet ? chain + Hashes.mix(element) : Hashes.mix(chain * 31 + element);
  }

  private long string(boolean isName) {
    long hash = FNV_BASIS;
    for (int next = at + 1; next < end; ) {
      int unit = text[next++];
      if (unit == '"') {
        at = next;
        return Hashes.mix(hash);
      } else if (unit >= ' ' && unit != '\\') {
        hash = Hashes.next(hash, unit);
      } else {
        at = next;
        hash = unit == '\\' ? withEscape(hash, isName) : beyondAscii(hash, unit);
        next = at;
      }
    }
    throw new Malformed();
  }

  /** A name may not have half of a pair of surrogates. */
  private long withEscape(long hash, boolean isName) {
    char unit = (char) escaped();
    if (!isName || !Character.isSurrogate(unit)) {
      return Hashes.next(hash, unit);
    }
    require(nextByte() == '\\');
    char low = (char) escaped();
    require(Character.isSurrogatePair(unit, low));
    return Hashes.next(Hashes.next(hash, unit), low);
  }

  private int escaped() {
    int letter = nextByte();
    if (letter != 'u') {
      int index = "\"\\/bfnrt".indexOf(letter);
      require(index >= 0);
      return "\"\\/\b\f\n\r\t".charAt(index);
    }
    int unit = 0;
    for (int i = 0; i < 4; i++) {
      int digit = nextByte();
      require(HexFormat.isHexDigit(digit));
      unit = unit << 4 | HexFormat.fromHexDigit(digit);
    }
    return unit;
  }

  /** Adds the character that begins with this byte, as one or two units of UTF-16. */
  private long beyondAscii(long hash, int lead) {
    int following = Integer.numberOfLeadingZeros(~(lead << 24)) - 1;
    require(following >= 1 && following <= 3);
    int point = lead & (0x3f >> following);
    for (int i = 0; i < following; i++) {
      int next = nextByte();
      require((next & 0xc0) == 0x80);
      point = point << 6 | (next & 0x3f);
    }
    return Character.isBmpCodePoint(point)
        ? Hashes.next(hash, point)
        : Hashes.next(
            Hashes.next(hash, Character.highSurrogate(point)), Character.lowSurrogate(point));
  }

  private long word(String expected) {
    for (int i = 0; i < expected.length(); i++) {
      require(nextByte() == expected.charAt(i));
    }
    return Hashes.of(expected);
  }

  private long number() {
    int start = at;
    skip('-', '-');
    if (!skip('0', '0')) {
      skipDigits();
    }
    if (skip('.', '.')) {
      skipDigits();
    }
    if (skip('e', 'E')) {
      skip('+', '-');
      skipDigits();
    }
    long hash = FNV_BASIS;
    for (int i = start; i < at; i++) {
      hash = Hashes.next(hash, text[i]);
    }
    return Hashes.mix(hash);
  }

  private void skipDigits() {
    int start = at;
    while (at < end && text[at] >= '0' && text[at] <= '9') {
      at++;
    }
    require(at > start);
  }

  /** Moves past the very next byte if it is one of these. */
  private boolean skip(char one, char other) {
    boolean isThere = at < end && (text[at] == one || text[at] == other);
    at += isThere ? 1 : 0;
    return isThere;
  }

  /** Moves past white space, and past this sign if it comes then. */
  private boolean takes(char sign) {
    boolean isThere = peek() == sign;
    at += isThere ? 1 : 0;
    return isThere;
  }

  /** Moves past white space, and returns the byte after it. */
  private int peek() {
    for (; at < end; at++) {
      int next = Byte.toUnsignedInt(text[at]);
      if (next > ' ' || (next != ' ' && next != '\t' && next != '\n' && next != '\r')) {
        return next;
      }
    }
    return END;
  }

  private int nextByte() {
    require(at < end);
    return Byte.toUnsignedInt(text[at++]);
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new Malformed();
    }
  }
}
