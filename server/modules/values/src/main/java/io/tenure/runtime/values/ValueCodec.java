package io.tenure.runtime.values;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.runtime.Limits;
import io.tenure.runtime.shapes.Shape;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Stores the values of one declared type.
 *
 * <p>A stored value starts with a marker byte and its version, which counts the migrations of its
 * field from 1. A tagged value follows, and then any {@link Notes}. Anything without the marker is
 * JSON text, of version 1. Early releases stored all values so, and a field of type {@link Json}
 * still does. An import stores JSON of a later version under {@link Tag#JSON}, and an edited value
 * under {@link Tag#SHOWN_JSON}. There a zero byte and the text of each {@link Unshown} part follow.
 */
public final class ValueCodec {
  public static final int FIRST_VERSION = 1;

  /** Without references a value may be larger than it is in storage. */
  static final int MAX_CONTENTS_BYTES = 4 * Limits.VALUE_BYTES;

  /** No JSON text starts with this byte. */
  static final int MARKER = 0x01;

  private static final int TAG_AT = 2;

  /** No JSON text has it. */
  private static final String BEFORE_NOTE = "\0";

  private static final ByteString JSON_NULL = ByteString.copyFromUtf8("null");

  private final DeclaredType type;
  private final boolean isJson;
  private volatile OptionalLong fingerprint;
  private volatile PlainForm plainForm;
  private volatile boolean isPlainFormKnown;

  public ValueCodec(DeclaredTypes types, Type type) {
    this(types.of(type));
  }

  ValueCodec(DeclaredType type) {
    this.type = type;
    this.isJson = this.type.boxed == Json.class;
    this.fingerprint = TypeFingerprint.of(this.type);
  }

  /** Loads the classes that a first use needs, so that no turn is taken for a slow one. */
  public static void warmUp() {
    record Sample(long number, List<String> texts, Json any) {}
    var codec = new ValueCodec(new DeclaredTypes(Sample.class.getClassLoader()), Sample.class);
    codec.decode(codec.encode(new Sample(1, List.of("text"), Json.parse("{}")), FIRST_VERSION));
  }

  public static int versionOf(ByteString stored) {
    // Versions are below 128, and so take one byte.
    return stored.byteAt(0) == MARKER ? stored.byteAt(1) : FIRST_VERSION;
  }

  /** The stored value that a type reads from this JSON, as of that version. */
  public static ByteString ofJson(ByteString json, int version) {
    return version == FIRST_VERSION ? json : tagged(Tag.JSON, json, version);
  }

  /** The same for JSON that has the fields of a tagged value, as {@link ValueJson} shows them. */
  public static ByteString ofShownJson(String json, List<Unshown> unshown, int version) {
    String text = json + unshown.stream().map(it -> BEFORE_NOTE + it).collect(Collectors.joining());
    return tagged(Tag.SHOWN_JSON, ByteString.copyFromUtf8(text), version);
  }

  /** What {@link #ofShownJson} was given. It is empty for any other value. */
  static Set<Unshown> unshownIn(ByteString stored) {
    String text = isShownJson(stored) ? stored.toStringUtf8() : "";
    return Arrays.stream(text.split(BEFORE_NOTE, -1))
        .skip(1)
        .flatMap(it -> Unshown.parse(it).stream())
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private static ByteString tagged(int tag, ByteString json, int version) {
    if (version > Byte.MAX_VALUE) {
      throw new IllegalArgumentException("Java has no such version");
    }
    return ByteString.copyFrom(new byte[] {MARKER, (byte) version, (byte) tag}).concat(json);
  }

  static boolean isShownJson(ByteString stored) {
    return stored.size() > TAG_AT
        && stored.byteAt(0) == MARKER
        && stored.byteAt(TAG_AT) == Tag.SHOWN_JSON;
  }

  /** Null unless the value is stored as JSON text. */
  static ByteString jsonIn(ByteString stored) {
    if (stored.byteAt(0) != MARKER) {
      return stored;
    }
    int tag = stored.size() > TAG_AT ? stored.byteAt(TAG_AT) : Tag.NULL;
    if (tag != Tag.JSON && tag != Tag.SHOWN_JSON) {
      return null;
    }
    int end = TAG_AT + 1;
    while (end < stored.size() && stored.byteAt(end) != 0) {
      end++;
    }
    return stored.substring(TAG_AT + 1, end);
  }

  /**
   * Returns bytes from which {@link #decode} gives the same value.
   *
   * @param version from 1 to 127
   * @throws UnfitValue if there are none
   */
  public ByteString encode(Object value, int version) {
    if (isJson && version == FIRST_VERSION) {
      return encodeJson((Json) value);
    }
    try {
      var out = new ByteSink(Limits.VALUE_BYTES);
      out.writeByte(MARKER);
      out.writeByte(version);
      var writer = new ValueWriter(out);
      writer.writeWhole(value, type);
      if (writer.hasUndeclaredClass()) {
        fingerprint = OptionalLong.empty();
      }
      ByteString bytes = out.toByteString();
      if (writer.needsReadBack() || (value == null && type.generic.isPrimitive())) {
        decode(bytes);
      }
      return bytes;
    } catch (ByteSink.Full _) {
      throw tooLarge();
    }
  }

  /**
   * Makes a new copy of a stored value, whatever its version.
   *
   * @throws UnfitValue if the type would change or lose any part of it
   */
  public Object decode(ByteString stored) {
    return decode(stored, /* isMigrating= */ false, ValueCodec::refuseToDrop);
  }

  /**
   * Like {@link #decodeKnownMembers}, as a migration's old type. That decides what an earlier
   * release has left open.
   */
  public Object decodeForMigration(ByteString stored, Consumer<String> onDropped) {
    return decode(stored, /* isMigrating= */ true, onDropped);
  }

  private Object decode(ByteString stored, boolean isMigrating, Consumer<String> onDropped) {
    ByteString json = jsonIn(stored);
    if (json == null) {
      return read(stored, isMigrating, onDropped);
    } else if (isJson) {
      return json.equals(JSON_NULL) ? null : JsonTexts.trusted(json.toStringUtf8());
    } else if (isShownJson(stored)) {
      return read(
          ShownJson.toTagged(json.toStringUtf8(), unshownIn(stored), type), isMigrating, onDropped);
    }
    return StoredJson.read(json.toStringUtf8(), type.generic);
  }

  /**
   * Like {@link #decode}, but leaves out the members that the type lacks, as an older jar must. If
   * anything was in them, the copy is among the {@link PartialCopies}, which cannot be stored.
   *
   * @param onDropped is then told the name of such a member
   */
  public Object decodeKnownMembers(ByteString stored, Consumer<String> onDropped) {
    return decode(stored, /* isMigrating= */ false, onDropped);
  }

  /**
   * The {@link TypeFingerprint} that describes every value encoded so far. It is empty once a value
   * has had a class that the declared type does not lead to, such as a subclass.
   */
  public OptionalLong fingerprint() {
    return fingerprint;
  }

  /** Null unless the type is {@linkplain PlainForms plain}. This may run the user's code. */
  public PlainRows plainRows(int version) {
    if (!isPlainFormKnown) {
      plainForm = PlainForms.of(type);
      isPlainFormKnown = true;
    }
    return plainForm == null ? null : new PlainRows(type, plainForm, version);
  }

  /** See {@link TypeShapes}. */
  public List<Shape> shapes() {
    return TypeShapes.of(type);
  }

  /** The name of the declared class. */
  public String typeName() {
    return type.toString();
  }

  private static void refuseToDrop(String member) {
    throw new UnfitValue(member + ": it is stored, and the class has no such member");
  }

  private Object read(ByteString bytes, boolean isMigrating, Consumer<String> onDropped) {
    var span = new ByteSpan(bytes);
    var in = new ByteSource(span.array(), span.start(), span.end());
    in.seek(2);
    var reader = new ValueReader(in, isMigrating);
    Object value = reader.read(type);
    if (in.hasOverrun()) {
      throw new UnfitValue("the stored value is cut short");
    }
    if (reader.droppedMember() != null) {
      onDropped.accept(reader.droppedMember());
    }
    return value;
  }

  private static ByteString encodeJson(Json value) {
    ByteString text = value == null ? JSON_NULL : ByteString.copyFromUtf8(value.toString());
    if (text.size() > Limits.VALUE_BYTES) {
      throw tooLarge();
    }
    return text;
  }

  private static UnfitValue tooLarge() {
    return new UnfitValue("it is larger than " + (Limits.VALUE_BYTES >> 20) + " MiB");
  }
}
