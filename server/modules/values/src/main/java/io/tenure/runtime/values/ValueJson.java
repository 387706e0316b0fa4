package io.tenure.runtime.values;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.runtime.Limits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/**
 * Turns a whole stored value into JSON, without the application's classes. Unlike {@link
 * ValuePrinter}'s text, this is for programs. It does not say which Java types the value had.
 */
public final class ValueJson {
  private static final int MOST_CHARS = 8 * Limits.VALUE_BYTES;
  private static final int MOST_DEPTH = 1000;

  /** Turning a huge number into digits takes long. */
  private static final int LARGEST_NUMBER_BYTES = 16 << 10;

  /** These are written as their own text, and any other conversion as what it is stored as. */
  private static final List<Class<?>> SHOWN_AS_TEXT =
      List.of(TemporalAccessor.class, TemporalAmount.class, UUID.class);

  /** The kinds that are shown as null if they are empty. */
  public static final Set<String> EMPTY_AS_NULL =
      Set.of("Optional", "AtomicReference", "OptionalInt", "OptionalLong", "OptionalDouble");

  private final byte[] bytes;
  private final ByteSource in;
  private final StringBuilder text = new StringBuilder();
  private final Set<Unshown> unshown = new LinkedHashSet<>();
  private String place = Unshown.WHOLE;
  private int depth;

  /** The place of each record or instance of a class, by its offset. */
  private final Map<Integer, String> structs = new HashMap<>();

  /** A member's value lies at the offset in the bytes, and between the positions in the text. */
  private record Member(int offset, int from, int to) {}

  private final Map<String, List<Member>> members = new LinkedHashMap<>();

  private final Set<String> placesOfNulls = new HashSet<>();

  /** Whether the present part only stands for a converted value. */
  private boolean isSimplified;

  /**
   * A value's JSON, and what an import must know beside it.
   *
   * @param hasFields whether the JSON has the stored fields, and not what Jackson would write
   * @param unshown the parts that {@link ShownJson} restores only with the help of a declared type
   */
  public record Shown(String json, boolean hasFields, Set<Unshown> unshown) {}

  private ValueJson(byte[] bytes) {
    this.bytes = bytes;
    this.in = new ByteSource(bytes);
  }

  /** Whether the value is stored as bare JSON, so that {@link #of} loses nothing of it. */
  public static boolean isText(ByteString stored) {
    return !stored.isEmpty() && stored.byteAt(0) != ValueCodec.MARKER;
  }

  /** Empty if the bytes are no whole value, or if its JSON would be far larger than any value. */
  public static Optional<String> of(ByteString stored) {
    return show(stored).map(Shown::json);
  }

  public static Optional<Shown> show(ByteString stored) {
    ByteString text = stored.isEmpty() ? stored : ValueCodec.jsonIn(stored);
    if (text != null) {
      return Optional.of(text)
          .filter(ByteString::isValidUtf8)
          .flatMap(it -> JsonText.compact(it.toStringUtf8()))
          .map(it -> new Shown(it, ValueCodec.isShownJson(stored), ValueCodec.unshownIn(stored)));
    }
    try {
      var json = new ValueJson(stored.toByteArray());
      json.in.readFixed(2);
      json.addValue();
      if (json.in.hasOverrun()) {
        return Optional.empty();
      }
      json.addWritersNotes();
      json.noteNullsBesideOptionals();
      return Optional.of(new Shown(json.text.toString(), true, json.unshown));
    } catch (RuntimeException _) {
      // Whoever has a host's key can store anything.
      return Optional.empty();
    }
  }

  private void addValue() {
    if (++depth > MOST_DEPTH || text.length() > MOST_CHARS) {
      throw new UnfitValue("it is too large to be shown");
    }
    int tag = in.readByte() & ~Tag.REFERENCED;
    switch (tag) {
      case Tag.NULL -> {
        if (!isSimplified) {
          placesOfNulls.add(place);
        }
        text.append("null");
      }
      case Tag.STRUCT -> {
        structs.put(in.position() - 1, place);
        addEach("{", "}", this::addMember);
      }
      case Tag.ARRAY -> {
        note("array");
        addElements("[", "]", this::addValue);
      }
      case Tag.CONTAINER -> addContainer();
      case Tag.CONVERTED -> addConverted();
      case Tag.ENUM -> JsonText.quote(in.readText(), text);
      case Tag.BYTES -> {
        note("bytes");
        JsonText.quote(Base64.getEncoder().encodeToString(in.readBytes()), text);
      }
      case Tag.SUBTYPE -> addOfSubtype(in.readText());
      case Tag.REFERENCE -> {
        note(Unshown.SHARED);
        int offset = in.readCount();
        int next = in.position();
        in.seek(offset);
        addValue();
        in.seek(next);
      }
      default -> {
        Object value = Scalars.read(tag, in);
        if (!ShownJson.looksLikeItself(value)) {
          note(value.getClass().getSimpleName());
        }
        addScalar(value);
      }
    }
    depth--;
  }

  /** Only the notes after the value say that a part was a particular instance, or was unset. */
  private void addWritersNotes() {
    Notes notes = Notes.read(in);
    notes
        .offsetsOfNames()
        .filter(structs::containsKey)
        .forEach(it -> unshown.add(new Unshown(Unshown.CONSTANT, structs.get(it))));
    if (notes.writer() == Notes.Writer.KNEW_DEFAULTS) {
      members.forEach(
          (name, all) -> {
            if (all.stream().allMatch(it -> notes.isUnset(it.offset()))) {
              noteUnset(name, all);
            }
          });
    }
  }

  /** If they have different defaults, one could be edited to that of another. */
  private void noteUnset(String name, List<Member> all) {
    List<Unshown> defaults =
        all.stream()
            .map(it -> Unshown.unset(name, text.substring(it.from(), it.to())))
            .distinct()
            .toList();
    if (defaults.size() == 1) {
      unshown.addAll(defaults);
    }
  }

  /** Elsewhere the lack of a note says that a null was no empty {@code Optional}. */
  private void noteNullsBesideOptionals() {
    for (Unshown part : List.copyOf(unshown)) {
      if (EMPTY_AS_NULL.contains(part.kind()) && placesOfNulls.contains(part.place())) {
        unshown.add(new Unshown(Unshown.NULL, part.place()));
      }
    }
  }

  private void note(String kind) {
    if (!isSimplified) {
      unshown.add(new Unshown(kind, place));
    }
  }

  private void at(String inner, Runnable adding) {
    String outer = place;
    place = inner;
    adding.run();
    place = outer;
  }

  private void addElements(String opening, String closing, Runnable addOne) {
    at(place + Unshown.ELEMENT, () -> addEach(opening, closing, addOne));
  }

  private void addScalar(Object value) {
    boolean isFraction = value instanceof Double || value instanceof Float;
    if (value instanceof Boolean
        || (value instanceof Number number
            && (!isFraction || Double.isFinite(number.doubleValue())))) {
      text.append(value);
    } else {
      JsonText.quote(value.toString(), text);
    }
  }

  private void addMember() {
    String name = in.readText();
    JsonText.quote(name, text).append(':');
    int offset = in.position();
    int from = text.length();
    at(name, this::addValue);
    members
        .computeIfAbsent(name, _ -> new ArrayList<>())
        .add(new Member(offset, from, text.length()));
  }

  private void addOfSubtype(String name) {
    if ((in.peek() & ~Tag.REFERENCED) != Tag.STRUCT) {
      note(Unshown.SUBTYPE);
      addValue();
      return;
    }
    structs.put(in.position(), place);
    in.readByte();
    JsonText.quote(name, text.append("{\"@type\":"));
    for (int count = in.readCount(); count > 0; count--) {
      text.append(',');
      addMember();
    }
    text.append('}');
  }

  private void addContainer() {
    Container container = Container.withId(in.readByte());
    if (container == Container.ACCESS_ORDERED_MAP
        || (container.hasComparator && in.peek() != Tag.NULL)) {
      note(Unshown.ORDER);
    } else if (container != Container.LIST && container != Container.MAP) {
      note(container.restored.getSimpleName());
    }
    if (container.hasComparator) {
      ValueSkipper.skip(in);
    }
    if (container.holdsPairs) {
      String placeOfMap = place;
      addElements("{", "}", () -> addPair(placeOfMap));
    } else if (container == Container.OPTIONAL || container == Container.ATOMIC_REFERENCE) {
      in.readCount();
      at(place + Unshown.ELEMENT, this::addValue);
    } else {
      addElements("[", "]", this::addValue);
    }
  }

  /** A key that is no string becomes one, which holds its JSON. */
  private void addPair(String placeOfMap) {
    int start = text.length();
    addValue();
    String key = text.substring(start);
    if (key.equals('"' + ShownJson.TYPE + '"')) {
      // Where no type declares a map, this key would name a class.
      at(placeOfMap, () -> note("key"));
    } else if (key.charAt(0) != '"') {
      note(key.equals("null") ? Unshown.NULL_KEY : "key");
      text.setLength(start);
      JsonText.quote(key, text);
    }
    text.append(':');
    addValue();
  }

  private void addConverted() {
    int start = in.position() - 1;
    Class<?> type = Conversions.withId(in.readByte()).type();
    note(type == java.sql.Date.class ? type.getName() : type.getSimpleName());
    boolean isJson = type == Json.class || type == JsonNode.class;
    boolean isNumber = type == BigInteger.class || type == BigDecimal.class;
    if (!isJson && !isNumber && SHOWN_AS_TEXT.stream().noneMatch(it -> it.isAssignableFrom(type))) {
      boolean wasSimplified = isSimplified;
      isSimplified = true;
      addValue();
      isSimplified = wasSimplified;
      return;
    }
    ValueSkipper.skip(in);
    if (!isJson && in.position() - start > LARGEST_NUMBER_BYTES) {
      throw new UnfitValue("it is too large to be shown");
    }
    var again = new ByteSource(bytes);
    again.seek(start);
    Object restored = new ValueReader(again).read(new DeclaredTypes(null).of(Object.class));
    if (isJson) {
      text.append(JsonText.compact(restored.toString()).orElseThrow());
    } else {
      addScalar(restored);
    }
  }

  private void addEach(String opening, String closing, Runnable addOne) {
    text.append(opening);
    for (int count = in.readCount(), i = 0; i < count; i++) {
      text.append(i == 0 ? "" : ",");
      addOne.run();
    }
    text.append(closing);
  }
}
