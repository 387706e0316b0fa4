package io.tenure.api.spi;

import io.tenure.api.Json;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.MinimalPrettyPrinter;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * Says which members of a JSON text are only the results of getters.
 *
 * <p>A class shows its getters as well as its fields, and a reader that makes the class again has
 * to skip the former. It cannot go by its own class, because the writer's jar may have had a field
 * of that name. Nor can the writer leave them out, because a reader may want the JSON as it is. So
 * the writer marks them with white space, which means nothing to any other reader: two tabs follow
 * the name. A tab at the very end says that the text has all its marks.
 *
 * <p>An instance belongs to one reading, and looks at the text only when it meets a getter's name.
 */
public final class GetterMarks {
  /** The last character of a text that has all its marks. */
  public static final char END = '\t';

  private static final String MARKED_COLON = "\t\t:";

  private static final String SCALAR = "(\"(?:[^\"\\\\]++|\\\\.)*+\"|[-+.\\w]++)?";
  private static final Json ANY_CONTAINER = Json.parse("[]");

  /** The names of the members that each class writes from a getter and not from a field. */
  private static final ClassValue<Set<String>> GETTERS =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          return ComputedMembers.writtenBy(JsonMapping.VALUES.constructType(type))
              .findProperties()
              .stream()
              .filter(
                  each -> each.hasGetter() && !each.hasField() && !each.hasConstructorParameter())
              .map(BeanPropertyDefinition::getName)
              .collect(Collectors.toUnmodifiableSet());
        }
      };

  private final Supplier<String> source;
  private String text;
  private Map<String, Boolean> marked;
  private Map<String, Predicate<Json>> markedValues;

  public GetterMarks(Supplier<String> source) {
    this.source = source;
  }

  /**
   * Makes a writer mark the getters. It does not add {@link #END}.
   *
   * @param check sees each value whose members are written, perhaps several times, and may throw
   */
  public static ObjectWriter addedBy(ObjectWriter writer, Consumer<Object> check) {
    return writer.with(new Printer(check));
  }

  /** Whether the writer had a field for every member that is not marked. */
  boolean areComplete() {
    return text().charAt(text().length() - 1) == END;
  }

  /** Whether the text that is being read has all its marks, as one that a Java object writes. */
  static boolean areCompleteIn(DeserializationContext context) {
    return context.getParser() instanceof ExactNumberParser whole
        && whole.marks() != null
        && whole.marks().areComplete();
  }

  /** Whether every member of this name is marked, in whichever object of the text it is. */
  boolean cover(String name) {
    marked = marked != null ? marked : new HashMap<>();
    return marked.computeIfAbsent(
        name,
        _ ->
            text().contains('"' + name + '"' + MARKED_COLON)
                && !text().contains('"' + name + "\":"));
  }

  /**
   * Whether every member with this name and value is marked. Another class in the text may have a
   * field of the same name, or a map such a key. A member's position would not tell them apart,
   * because Jackson reads some objects from copied tokens.
   */
  boolean cover(String name, Json value) {
    markedValues = markedValues != null ? markedValues : new HashMap<>();
    return cover(name) || markedValues.computeIfAbsent(name, this::markedValuesOf).test(value);
  }

  /**
   * Arrays and objects are not told from each other, since nested ones would be read many times.
   */
  private Predicate<Json> markedValuesOf(String name) {
    if (!text().contains('"' + name + '"' + MARKED_COLON)) {
      return _ -> false;
    }
    Set<Json> unmarked = new HashSet<>();
    Matcher member = Pattern.compile(Pattern.quote('"' + name + "\":") + SCALAR).matcher(text());
    try {
      while (member.find()) {
        unmarked.add(member.group(1) == null ? ANY_CONTAINER : Json.parse(member.group(1)));
      }
    } catch (IllegalArgumentException _) {
      return _ -> false;
    }
    return value -> !unmarked.contains(isContainer(value) ? ANY_CONTAINER : value);
  }

  private static boolean isContainer(Json value) {
    return value != null && "[{".indexOf(value.toString().charAt(0)) >= 0;
  }

  private String text() {
    text = text != null ? text : source.get();
    return text;
  }

  private static final class Printer extends MinimalPrettyPrinter {
    private static final long serialVersionUID = 1;

    private final transient Consumer<Object> check;
    private transient Object lastChecked;

    Printer(Consumer<Object> check) {
      this.check = check;
    }

    @Override
    public void writeObjectNameValueSeparator(JsonGenerator out) {
      Object owner = out.currentValue();
      // A value that is @JsonUnwrapped has members, but no end of its own.
      if (hasMembers(owner)) {
        checkUnlessLast(owner);
      }
      boolean isGetter =
          hasMembers(owner)
              && GETTERS.get(owner.getClass()).contains(out.streamWriteContext().currentName());
      out.writeRaw(isGetter ? MARKED_COLON : ":");
    }

    @Override
    public void writeEndObject(JsonGenerator out, int memberCount) {
      if (hasMembers(out.currentValue())) {
        checkUnlessLast(out.currentValue());
      }
      super.writeEndObject(out, memberCount);
    }

    @SuppressWarnings("ReferenceEquality")
    private void checkUnlessLast(Object value) {
      if (value != lastChecked) {
        lastChecked = value;
        check.accept(value);
      }
    }

    private static boolean hasMembers(Object value) {
      return value != null && !(value instanceof Map || value instanceof JsonNode);
    }
  }
}
