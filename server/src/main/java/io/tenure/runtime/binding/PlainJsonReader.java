package io.tenure.runtime.binding;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.runtime.values.ByteSpan;
import io.tenure.runtime.values.JsonTexts;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Set;

/**
 * Reads the arguments that nearly every call has, straight from their bytes. Setting Jackson up for
 * a call makes two kilobytes of garbage, and takes longer than most turns.
 *
 * <p>Jackson still decides what JSON means. This class accepts only well-formed input that is far
 * from every limit, and then gives exactly Jackson's result. For anything else it throws {@link
 * NotPlain}, and the caller starts again with Jackson. So it never words an error, and it runs none
 * of the user's code.
 */
public final class PlainJsonReader {
  /** The input has to be read by Jackson. It may well be valid. */
  public static final class NotPlain extends RuntimeException {
    NotPlain() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  /** The functions of which {@link #hashOf} is made. */
  public interface Hashing {
    long of(String text);

    /** The same hash, of the ASCII text in a part of an array. */
    long ofAscii(byte[] text, int start, int end);

    long mix(long value);
  }

  /** The classes that {@link #read} can make. */
  static final Set<Class<?>> CLASSES =
      Set.of(String.class, Long.class, Integer.class, Boolean.class, Json.class);

  private static final int MOST_DEPTH = 32;
  private static final int MOST_NAME_BYTES = 256;
  private static final int MOST_DIGITS = 64;

  /** So many digits cannot overflow a long. */
  private static final int MOST_WHOLE_DIGITS = 18;

  /** Each name is compared with all the earlier ones of its object. */
  private static final int MOST_MEMBERS = 64;

  private static final int END_OF_INPUT = -1;

  private final byte[] bytes;
  private final int end;
  private final boolean isAscii;
  private int position;

  /** The last name or string that was passed, without its quotes. */
  private int textStart;

  private int textEnd;
  private boolean textHasEscapes;

  /** Whether it has passed white space or an escape that Jackson would not have written. */
  private boolean hasOtherSpelling;

  /** Null unless the input is being hashed. */
  private Hashing hashing;

  PlainJsonReader(ByteString json) {
    var span = new ByteSpan(json);
    bytes = span.array();
    position = span.start();
    end = span.end();
    isAscii = JsonStrings.isAscii(bytes, position, end);
    require(isAscii || json.isValidUtf8());
  }

  /**
   * A hash of a JSON text to which spacing and the order of members make no difference. It is part
   * of the stored fingerprint of a call, and so can never change.
   */
  public static long hashOf(ByteString json, Hashing hashing) {
    var in = new PlainJsonReader(json);
    in.hashing = hashing;
    long hash = in.passValue(0);
    in.requireEnd();
    return hash;
  }

  /** Enters an object, and passes its first name. Returns false if the object is empty. */
  boolean firstMember() {
    require(take('{'));
    if (take('}')) {
      return false;
    }
    passName();
    return true;
  }

  /** Passes the next name, or returns false at the end of the object. */
  boolean nextMember() {
    if (take('}')) {
      return false;
    }
    require(take(','));
    passName();
    return true;
  }

  boolean isNamed(byte[] name) {
    return Arrays.equals(bytes, textStart, textEnd, name, 0, name.length);
  }

  void requireEnd() {
    require(peekToken() == END_OF_INPUT);
  }

  /** Reads a value as one of the {@link #CLASSES}. In a query, numbers and booleans have quotes. */
  Object read(Class<?> type, boolean isFromQuery) {
    if (peekToken() == 'n') {
      passWord("null");
      return null;
    } else if (type == String.class) {
      passString();
      return text();
    } else if (type == Json.class) {
      require(!isFromQuery);
      return readJson();
    }
    boolean isQuoted = isFromQuery && takeByte('"');
    Object value = type == Boolean.class ? readBoolean() : readWhole(type);
    require(!isQuoted || takeByte('"'));
    return value;
  }

  private Json readJson() {
    int start = position;
    hasOtherSpelling = false;
    var _ = passValue(1);
    require(!hasOtherSpelling);
    return JsonTexts.trusted(new String(bytes, start, position - start, UTF_8));
  }

  private Boolean readBoolean() {
    boolean value = peek() == 't';
    passWord(value ? "true" : "false");
    return value;
  }

  /** A fraction or an exponent is left unread, and so is refused by whatever reads on. */
  private Object readWhole(Class<?> type) {
    boolean isNegative = takeByte('-');
    int start = position;
    passWholeDigits();
    require(position - start <= MOST_WHOLE_DIGITS);
    long value = 0;
    for (int i = start; i < position; i++) {
      value = 10 * value + (bytes[i] - '0');
    }
    value = isNegative ? -value : value;
    if (type == Long.class) {
      return value;
    }
    require(value == (int) value);
    return (int) value;
  }

  /** Returns the value's hash, if the input is being hashed. */
  private long passValue(int depth) {
    require(depth < MOST_DEPTH);
    int first = peekToken();
    int start = position;
    switch (first) {
      case '{' -> {
        return passObject(depth);
      }
      case '[' -> {
        return passArray(depth);
      }
      case '"' -> {
        passString();
        return hashing == null ? 0 : hashOfText() + 1;
      }
      case 't' -> passWord("true");
      case 'f' -> passWord("false");
      case 'n' -> passWord("null");
      default -> passNumber();
    }
    return hashing == null ? 0 : hashing.ofAscii(bytes, start, position);
  }

  private long passObject(int depth) {
    long sum = 1;
    long[] names = new long[4];
    int count = 0;
    for (boolean hasMember = firstMember(); hasMember; hasMember = nextMember()) {
      long name = hashing == null ? quickHashOfText() : hashOfText();
      for (int i = 0; i < count; i++) {
        require(names[i] != name);
      }
      require(count < MOST_MEMBERS);
      names = count < names.length ? names : Arrays.copyOf(names, 4 * count);
      names[count++] = name;
      sum += mix(name * 31 + passValue(depth + 1));
    }
    return sum;
  }

  private long passArray(int depth) {
    long chain = 2;
    position++;
    if (!take(']')) {
      do {
        chain = mix(chain * 31 + passValue(depth + 1));
      } while (take(','));
      require(take(']'));
    }
    return chain;
  }

  private void passName() {
    passString();
    require(!textHasEscapes && textEnd - textStart <= MOST_NAME_BYTES && take(':'));
  }

  private void passString() {
    require(take('"'));
    textStart = position;
    textHasEscapes = false;
    while (true) {
      position = JsonStrings.findSpecial(bytes, position, end);
      textEnd = position;
      if (takeByte('"')) {
        return;
      }
      require(takeByte('\\'));
      passEscape();
    }
  }

  private void passEscape() {
    textHasEscapes = true;
    if (takeByte('u')) {
      hasOtherSpelling = true;
      for (int i = 0; i < 4; i++, position++) {
        require(HexFormat.isHexDigit(peek()));
      }
    } else if (takeByte('/')) {
      hasOtherSpelling = true;
    } else {
      require(JsonStrings.ESCAPE_LETTERS.indexOf(peek()) >= 0);
      position++;
    }
  }

  private long hashOfText() {
    return !textHasEscapes && (isAscii || JsonStrings.isAscii(bytes, textStart, textEnd))
        ? hashing.ofAscii(bytes, textStart, textEnd)
        : hashing.of(text());
  }

  private long quickHashOfText() {
    long hash = 0;
    for (int i = textStart; i < textEnd; i++) {
      hash = 257 * hash + bytes[i];
    }
    return hash;
  }

  private long mix(long value) {
    return hashing == null ? 0 : hashing.mix(value);
  }

  private String text() {
    String written = new String(bytes, textStart, textEnd - textStart, UTF_8);
    return textHasEscapes ? unescape(written) : written;
  }

  private static String unescape(String written) {
    var text = new StringBuilder(written.length());
    int copied = 0;
    for (int at = written.indexOf('\\'); at >= 0; at = written.indexOf('\\', copied)) {
      text.append(written, copied, at);
      char letter = written.charAt(at + 1);
      copied = at + (letter == 'u' ? 6 : 2);
      text.append(
          switch (letter) {
            case 'u' -> (char) HexFormat.fromHexDigits(written, at + 2, copied);
            case '/' -> letter;
            default -> JsonStrings.ESCAPED.charAt(JsonStrings.ESCAPE_LETTERS.indexOf(letter));
          });
    }
    return text.append(written, copied, written.length()).toString();
  }

  private void passNumber() {
    var _ = takeByte('-');
    passWholeDigits();
    if (takeByte('.')) {
      passDigits();
    }
    if (takeByte('e') || takeByte('E')) {
      var _ = takeByte('+') || takeByte('-');
      passDigits();
    }
  }

  private void passWholeDigits() {
    if (!takeByte('0')) {
      passDigits();
    }
  }

  private void passDigits() {
    int start = position;
    while (position < end && bytes[position] >= '0' && bytes[position] <= '9') {
      position++;
    }
    require(position > start && position - start <= MOST_DIGITS);
  }

  private void passWord(String word) {
    for (int i = 0; i < word.length(); i++) {
      require(takeByte(word.charAt(i)));
    }
  }

  /** Passes any white space, and then this character if it comes next. */
  private boolean take(char token) {
    return peekToken() == token && takeByte(token);
  }

  private boolean takeByte(char expected) {
    if (peek() != expected) {
      return false;
    }
    position++;
    return true;
  }

  private int peekToken() {
    int next = peek();
    while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
      hasOtherSpelling = true;
      position++;
      next = peek();
    }
    return next;
  }

  private int peek() {
    return position < end ? bytes[position] & 0xff : END_OF_INPUT;
  }

  private static void require(boolean isPlain) {
    if (!isPlain) {
      throw new NotPlain();
    }
  }
}
