package io.tenure.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/**
 * What a call asks: its object, method, key and arguments. The edge writes it once, and every
 * attempt shares it. The three names lie in one array of valid UTF-8, so that tables can be
 * searched by their bytes. A string is made of one only when somebody asks for it.
 */
public final class CallBody {
  public static final CallBody EMPTY = of("", "", "", ByteString.EMPTY);

  private final byte[] text;
  private final int methodAt;
  private final int keyAt;
  private final int nameHash;
  private final ByteString arguments;

  // Two threads may both make one of these, and then make equal strings.
  private String object;
  private String method;
  private String key;
  private String marker;

  private CallBody(byte[] text, int methodAt, int keyAt, ByteString arguments) {
    this.text = text;
    this.methodAt = methodAt;
    this.keyAt = keyAt;
    this.arguments = arguments;
    int hash = 0;
    int signs = 0;
    for (int i = 0; i < methodAt; i++) {
      hash = 31 * hash + text[i];
      signs |= text[i];
    }
    this.nameHash = signs < 0 ? object().hashCode() : hash;
  }

  public static CallBody of(String object, String method, String key, ByteString arguments) {
    return new Writer().object(object).method(method).key(key).arguments(arguments).toBody();
  }

  /** For bytes from another node. Two different texts must never make the same string. */
  static CallBody checked(byte[] text, int methodAt, int keyAt, ByteString arguments)
      throws InvalidProtocolBufferException {
    RecordReader.require(
        0 <= methodAt && methodAt <= keyAt && keyAt <= text.length, "its names overlap");
    RecordReader.require(
        isUtf8(text, 0, methodAt)
            && isUtf8(text, methodAt, keyAt)
            && isUtf8(text, keyAt, text.length),
        "a name is not UTF-8");
    return new CallBody(text, methodAt, keyAt, arguments);
  }

  private static boolean isUtf8(byte[] text, int from, int to) {
    int signs = 0;
    for (int i = from; i < to; i++) {
      signs |= text[i];
    }
    return signs >= 0 || UnsafeByteOperations.unsafeWrap(text, from, to - from).isValidUtf8();
  }

  /** The object's "type/name", the method and the key, with nothing between. Do not write to it. */
  public byte[] text() {
    return text;
  }

  /** Where the object's name ends in the text, and the method begins. */
  public int methodAt() {
    return methodAt;
  }

  /** Where the method ends in the text. The key is the rest. */
  public int keyAt() {
    return keyAt;
  }

  /** The hash code that the object's name has as a string. A caller can make these collide. */
  public int nameHash() {
    return nameHash;
  }

  public int share() {
    return Shares.ofHash(nameHash);
  }

  public boolean hasMethod() {
    return keyAt > methodAt;
  }

  /** Whether the method is one of {@link Methods}, which no type's own can be taken for. */
  public boolean isBuiltIn() {
    return hasMethod() && text[keyAt - 1] == ')';
  }

  /** Whether only an operator may have an edge ask this: no client can name it. */
  public boolean isForOperators() {
    return (methodAt > 0 && text[0] == '.') || (isBuiltIn() && Methods.isOperators(method()));
  }

  public boolean hasKey() {
    return text.length > keyAt;
  }

  public String object() {
    String made = object;
    if (made == null) {
      made = textBetween(0, methodAt);
      object = made;
    }
    return made;
  }

  /** If it is, the body keeps this string as its own. */
  public boolean isFor(String name) {
    boolean isSame = name.length() == methodAt;
    for (int i = 0; isSame && i < methodAt; i++) {
      isSame = name.charAt(i) == text[i];
    }
    if (isSame) {
      object = name;
    }
    // Beyond ASCII, the bytes are not the characters.
    return isSame || name.equals(object());
  }

  /** Takes a string that equals its method, so that it need not make one. */
  public void useMethod(String same) {
    method = same;
  }

  public String method() {
    String made = method;
    if (made == null) {
      made = textBetween(methodAt, keyAt);
      method = made;
    }
    return made;
  }

  public String key() {
    String made = key;
    if (made == null) {
      made = textBetween(keyAt, text.length);
      key = made;
    }
    return made;
  }

  /** The marker that any caller leaves under this key. See {@link CallerKeys}. */
  String marker() {
    String made = marker;
    if (made == null) {
      made = CallerKeys.scoped("", key());
      marker = made;
    }
    return made;
  }

  private String textBetween(int from, int to) {
    return from == to ? "" : new String(text, from, to - from, UTF_8);
  }

  public ByteString arguments() {
    return arguments;
  }

  /** The bytes of its names and arguments. */
  public int size() {
    return text.length + arguments.size();
  }

  public CallBody withKey(String other) {
    byte[] bytes = other.getBytes(UTF_8);
    byte[] next = Arrays.copyOf(text, keyAt + bytes.length);
    System.arraycopy(bytes, 0, next, keyAt, bytes.length);
    var body = new CallBody(next, methodAt, keyAt, arguments);
    body.object = object;
    body.method = method;
    return body;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof CallBody it
        && methodAt == it.methodAt
        && keyAt == it.keyAt
        && Arrays.equals(text, it.text)
        && arguments.equals(it.arguments);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(text) + arguments.hashCode();
  }

  @Override
  public String toString() {
    return object() + "." + method();
  }

  /**
   * Collects the parts of a body, which may lie in a buffer that is reused. They must be valid
   * UTF-8, and must not change until {@link #toBody} has copied them. One writer serves any number
   * of calls.
   */
  public static final class Writer {
    private final Range object = new Range();
    private final Range method = new Range();
    private final Range key = new Range();
    private ByteString arguments = ByteString.EMPTY;

    public Writer object(byte[] bytes, int from, int to) {
      object.set(bytes, from, to);
      return this;
    }

    public Writer object(String name) {
      object.set(name);
      return this;
    }

    public Writer method(byte[] bytes, int from, int to) {
      method.set(bytes, from, to);
      return this;
    }

    public Writer method(String name) {
      method.set(name);
      return this;
    }

    public Writer key(byte[] bytes, int from, int to) {
      key.set(bytes, from, to);
      return this;
    }

    public Writer key(String text) {
      key.set(text);
      return this;
    }

    public Writer arguments(byte[] bytes, int from, int to) {
      return arguments(from == to ? ByteString.EMPTY : ByteString.copyFrom(bytes, from, to - from));
    }

    public Writer arguments(ByteString json) {
      arguments = json;
      return this;
    }

    /** The writer is empty afterwards. */
    public CallBody toBody() {
      int methodAt = object.length;
      int keyAt = methodAt + method.length;
      byte[] text = new byte[keyAt + key.length];
      object.moveTo(text, 0);
      method.moveTo(text, methodAt);
      key.moveTo(text, keyAt);
      var body = new CallBody(text, methodAt, keyAt, arguments);
      arguments = ByteString.EMPTY;
      return body;
    }
  }

  private static final class Range {
    /** If this is not null, it stands in for the bytes. */
    private String ascii;

    private byte[] bytes;
    private int from;
    int length;

    void set(String text) {
      for (int i = 0; i < text.length(); i++) {
        if (text.charAt(i) > 0x7f) {
          byte[] encoded = text.getBytes(UTF_8);
          set(encoded, 0, encoded.length);
          return;
        }
      }
      set(null, 0, text.length());
      ascii = text;
    }

    void set(byte[] source, int start, int end) {
      ascii = null;
      bytes = source;
      from = start;
      length = end - start;
    }

    @SuppressWarnings("deprecation") // That method is right for ASCII, and makes no array.
    void moveTo(byte[] text, int at) {
      if (ascii != null) {
        ascii.getBytes(0, length, text, at);
      } else if (length > 0) {
        System.arraycopy(bytes, from, text, at, length);
      }
      set(null, 0, 0);
    }
  }
}
