package io.tenure.api.spi;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.math.BigDecimal;
import java.time.Month;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.deser.ContextualKeyDeserializer;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.jdk.EnumDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.deser.std.FromStringDeserializer;
import tools.jackson.databind.type.MapType;

/** Refuses the texts and the keys of maps that Jackson would read as something else. */
final class ExactReaders extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    TextRules.Rule rule = TextRules.of(bean.getBeanClass());
    ValueDeserializer<?> reader =
        standard instanceof FromStringDeserializer ? new WholeTextReader(standard) : standard;
    return rule == null ? reader : new TextReader(reader, rule, /* hasChosenShape= */ false);
  }

  @Override
  public ValueDeserializer<?> modifyEnumDeserializer(
      DeserializationConfig config,
      JavaType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> standard) {
    // An enum with a creator of its own gets the text as it is.
    return standard instanceof EnumDeserializer || type.hasRawClass(Month.class)
        ? new WholeTextReader(standard)
        : standard;
  }

  @Override
  public KeyDeserializer modifyKeyDeserializer(
      DeserializationConfig config, JavaType type, KeyDeserializer standard) {
    Class<?> keyClass = type.getRawClass();
    boolean isNarrow =
        keyClass == Byte.class || keyClass == Float.class || keyClass == Double.class;
    TextRules.Rule rule =
        isNarrow ? (text, number) -> ifItFits(text, (Number) number.get()) : TextRules.of(keyClass);
    if (rule == null) {
      return standard;
    }
    return new KeyDeserializer() {
      @Override
      public Object deserializeKey(String text, DeserializationContext context) {
        Object key =
            TextRules.isMistakenForACount(text, keyClass)
                ? null
                : rule.read(text, () -> standard.deserializeKey(text, context));
        return key != null ? key : context.handleWeirdKey(keyClass, text, "it would change");
      }
    };
  }

  @Override
  public ValueDeserializer<?> modifyMapDeserializer(
      DeserializationConfig config,
      MapType type,
      BeanDescription.Supplier bean,
      ValueDeserializer<?> standard) {
    JavaType keyType = type.getKeyType();
    return keyType.hasRawClass(String.class) ? standard : new MapReader(standard, keyType, null);
  }

  /** As for a value, only a fraction may be rounded, and neither to zero nor to infinity. */
  private static Number ifItFits(String text, Number key) {
    if (text.equals(key.toString())) {
      return key;
    }
    try {
      var given = new BigDecimal(text);
      boolean isRounded = given.scale() > 0 && key.doubleValue() != 0;
      boolean isSame =
          given.compareTo(new BigDecimal(key.toString())) == 0
              || given.compareTo(new BigDecimal(key.doubleValue())) == 0;
      return isSame || isRounded ? key : null;
    } catch (NumberFormatException _) {
      return null;
    }
  }

  private static final class TextReader extends DelegatingDeserializer {
    private final TextRules.Rule rule;

    /** Whether the author may have asked for it to be written as a number. */
    private final boolean hasChosenShape;

    TextReader(ValueDeserializer<?> standard, TextRules.Rule rule, boolean hasChosenShape) {
      super(standard);
      this.hasChosenShape = hasChosenShape;
      this.rule = rule;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new TextReader(standard, rule, hasChosenShape);
    }

    /** The rules know nothing of a pattern that the author chose. */
    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, BeanProperty member) {
      ValueDeserializer<?> reader = super.createContextual(context, member);
      JsonFormat.Value format = findFormatOverrides(context, member, handledType());
      boolean isChosen =
          format.hasShape()
              || (member != null && member.getAnnotation(JsonSerialize.class) != null);
      return format.hasPattern()
          ? reader.getDelegatee()
          : new TextReader(reader.getDelegatee(), rule, isChosen);
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      boolean isText = in.hasToken(JsonToken.VALUE_STRING) || in.currentToken().isNumeric();
      String text = isText ? in.getString().strip() : "";
      if (text.isEmpty()) {
        return super.deserialize(in, context);
      }
      if (in.hasToken(JsonToken.VALUE_STRING)
          && TextRules.isMistakenForACount(text, handledType())) {
        return context.reportInputMismatch(
            this, "a time is ISO 8601 text, or a number without quotes");
      }
      if (in.currentToken().isNumeric()
          && !hasChosenShape
          && isFromAnObject(context)
          && GetterMarks.areCompleteIn(context)) {
        // A Java object writes a time as text, so its jar has a number here, in an unknown unit.
        return context.reportInputMismatch(this, "a number was sent, and not a time");
      }
      Object value = rule.read(text, () -> super.deserialize(in, context));
      return value != null ? value : context.reportInputMismatch(this, "it would change");
    }

    private static boolean isFromAnObject(DeserializationContext context) {
      return SavedJson.isReadBy(context)
          || context.getAttribute(ComputedMembersReader.class) != null;
    }

    /** Merging replaces such a value, and would otherwise go round the check. */
    @Override
    public Object deserialize(JsonParser in, DeserializationContext context, Object earlier) {
      return deserialize(in, context);
    }
  }

  /** Different names may give one key, as "7" and "07" do. An entry would then be dropped. */
  private static final class MapReader extends DelegatingDeserializer {
    private final JavaType keyType;

    /** Null unless the map is a member of something. */
    private final BeanProperty member;

    MapReader(ValueDeserializer<?> standard, JavaType keyType, BeanProperty member) {
      super(standard);
      this.keyType = keyType;
      this.member = member;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new MapReader(standard, keyType, member);
    }

    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, BeanProperty member) {
      return new MapReader(super.createContextual(context, member).getDelegatee(), keyType, member);
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      if (!in.hasToken(JsonToken.START_OBJECT) && !in.hasToken(JsonToken.PROPERTY_NAME)) {
        return super.deserialize(in, context);
      }
      JsonParser object = Lookahead.parserFor(in, context);
      int names = Lookahead.at(object).names().size();
      Object read = super.deserialize(object, context);
      if (read instanceof Map<?, ?> map && map.size() < names) {
        throw new MergedKeys(in);
      }
      return read;
    }

    /** For {@code @JsonMerge}. The map may have entries already, so its size tells nothing. */
    @Override
    public Object deserialize(JsonParser in, DeserializationContext context, Object earlier) {
      if (!in.hasToken(JsonToken.START_OBJECT) && !in.hasToken(JsonToken.PROPERTY_NAME)) {
        return super.deserialize(in, context, earlier);
      }
      JsonParser object = Lookahead.parserFor(in, context);
      List<String> names = Lookahead.at(object).names();
      Object read = super.deserialize(object, context, earlier);
      KeyDeserializer keyReader = keyReader(context);
      Set<Object> keys = emptyKeysLike(read);
      for (String name : names) {
        if (!keys.add(keyReader.deserializeKey(name, context))) {
          throw new MergedKeys(in);
        }
      }
      return read;
    }

    /** A sorted map takes keys for the same that are not equal, such as 1.0 and 1.00. */
    @SuppressWarnings("unchecked") // The set gets only keys of that map.
    private static Set<Object> emptyKeysLike(Object map) {
      return map instanceof SortedMap<?, ?> sorted
          ? new TreeSet<>((Comparator<Object>) sorted.comparator())
          : new HashSet<>();
    }

    private KeyDeserializer keyReader(DeserializationContext context) {
      return switch (keyType.getValueHandler()) {
        case ContextualKeyDeserializer chosen -> chosen.createContextual(context, member);
        case KeyDeserializer chosen -> chosen;
        case null, default -> context.findKeyDeserializer(keyType, member);
      };
    }
  }
}
