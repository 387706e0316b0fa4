package io.tenure.api.spi;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.tenure.api.Json;
import io.tenure.api.spi.ComputedMembers.Computed;
import io.tenure.api.spi.ComputedMembers.Taker;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.ContextAttributes;
import tools.jackson.databind.deser.bean.BeanDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.util.ClassUtil;
import tools.jackson.databind.util.NameTransformer;

/**
 * Reads a class that has {@link ComputedMembers}, so that its own JSON gives the same value again.
 *
 * <p>Such members are held back while the value is made from the others. One that the writer has
 * {@link GetterMarks marked} as a getter's result is then dropped. Any other may say something of
 * its own, so it is dropped only if the value's getter says the same. Otherwise it goes to the
 * class's any-setter, or the value is refused.
 */
final class ComputedMembersReader extends DelegatingDeserializer {
  /**
   * For readers of JSON that a class of the application wrote. Earlier releases marked nothing, and
   * a getter may read the clock, so there a text without marks is taken to come from the same
   * class.
   */
  static final ContextAttributes WRITTEN_BY_AN_OBJECT =
      CopyBudget.MARK.withSharedAttribute(ComputedMembersReader.class, true);

  private final Map<String, Computed> members;
  private final boolean ignoresUnknown;
  private final boolean hasAnyGetter;

  private ComputedMembersReader(
      ValueDeserializer<?> standard,
      Map<String, Computed> members,
      boolean ignoresUnknown,
      boolean hasAnyGetter) {
    super(standard);
    this.members = members;
    this.ignoresUnknown = ignoresUnknown;
    this.hasAnyGetter = hasAnyGetter;
  }

  /** Returns {@code standard} if the class has no such members. */
  static ValueDeserializer<?> around(
      ValueDeserializer<?> standard, DeserializationConfig config, BeanDescription.Supplier bean) {
    ValueDeserializer<?> inner =
        standard instanceof VariantNameCheck ? standard.getDelegatee() : standard;
    if (!(inner instanceof BeanDeserializer reader)
        || reader.getValueInstantiator().canCreateUsingDelegate()) {
      return standard;
    }
    Map<String, Computed> members = ComputedMembers.of(config, bean.get(), reader);
    if (members.isEmpty() || Throwable.class.isAssignableFrom(bean.getBeanClass())) {
      return standard;
    }
    var ignored = config.getDefaultPropertyIgnorals(bean.getBeanClass(), bean.getClassInfo());
    return new ComputedMembersReader(
        standard,
        members,
        ignored != null && ignored.getIgnoreUnknown(),
        ComputedMembers.writtenBy(bean.getType()).findAnyGetter() != null);
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
    return new ComputedMembersReader(standard, members, ignoresUnknown, hasAnyGetter);
  }

  @Override
  public ValueDeserializer<?> createContextual(DeserializationContext context, BeanProperty place) {
    ValueDeserializer<?> reader = super.createContextual(context, place);
    return place != null && place.getAnnotation(JsonIgnoreProperties.class) != null
        ? new ComputedMembersReader(reader.getDelegatee(), members, true, hasAnyGetter)
        : reader;
  }

  @Override
  public ValueDeserializer<Object> unwrappingDeserializer(
      DeserializationContext context, NameTransformer renaming) {
    Map<String, Computed> renamed = new HashMap<>();
    members.forEach(
        (name, member) -> renamed.put(renaming.transform(name), member.renamedBy(renaming)));
    return new ComputedMembersReader(
        getDelegatee().unwrappingDeserializer(context, renaming), renamed, true, hasAnyGetter);
  }

  /** The parent of a {@code @JsonUnwrapped} value asks which names to pass on. */
  @Override
  public void collectAllPropertyNamesTo(Set<String> names) {
    super.collectAllPropertyNamesTo(names);
    names.addAll(members.keySet());
  }

  @Override
  public Object deserialize(JsonParser in, DeserializationContext context) {
    return read(in, context, rest -> super.deserialize(rest, context));
  }

  /** For a member that has {@code @JsonMerge}. */
  @Override
  public Object deserialize(JsonParser in, DeserializationContext context, Object earlier) {
    return read(in, context, rest -> super.deserialize(rest, context, earlier));
  }

  private Object read(
      JsonParser in, DeserializationContext context, Function<JsonParser, Object> standard) {
    if (!in.hasToken(JsonToken.START_OBJECT) && !in.hasToken(JsonToken.PROPERTY_NAME)) {
      return standard.apply(in);
    }
    boolean needsNames = members.values().stream().anyMatch(each -> each.primary() != null);
    JsonParser object = needsNames ? Lookahead.parserFor(in, context) : in;
    List<String> given = needsNames ? Lookahead.at(object).names() : List.of();

    MemberFilter rest = MemberFilter.over(object);
    Map<String, Json> heldBack =
        rest.holdBack(name -> mayBeComputed(name, given, context), context);
    Object value = standard.apply(rest);
    if (value != null) {
      heldBack.forEach((name, json) -> settle(value, name, json, context));
    }
    return value;
  }

  private boolean mayBeComputed(String name, List<String> given, DeserializationContext context) {
    Computed member = members.get(name);
    return member != null
        && switch (member.taker()) {
          case NONE, ANY_SETTER -> true;
          case ALIAS, SETTER -> given.contains(member.primary());
          // It cannot be given to the value afterwards, so only the writer's word holds it back.
          case ANY_PARAMETER -> isVouchedFor(marks -> marks.cover(name), context);
        };
  }

  private void settle(Object value, String name, Json given, DeserializationContext context) {
    Taker taker = members.get(name).taker();
    boolean isVouchedFor = isVouchedFor(marks -> marks.cover(name, given), context);
    if (taker == Taker.ANY_SETTER) {
      // Without an any-getter, a getter may be all that shows one of the any-setter's entries.
      boolean isRedundant = hasAnyGetter && isVouchedFor && resultOf(value, name) != null;
      if (!isRedundant && !agrees(value, name, given)) {
        giveTo(value, name, given, context);
      }
    } else if (taker == Taker.SETTER) {
      requireAgreement(value, name, given, context);
      giveTo(value, name, given, context);
    } else if (!isVouchedFor && !(ignoresUnknown && taker == Taker.NONE)) {
      requireAgreement(value, name, given, context);
    }
  }

  /** Whether the member can be taken for a getter's result without looking at its value. */
  private static boolean isVouchedFor(
      Predicate<GetterMarks> isMarked, DeserializationContext context) {
    GetterMarks marks =
        context.getParser() instanceof ExactNumberParser whole ? whole.marks() : null;
    boolean isFromAnObject =
        context.getAttribute(ComputedMembersReader.class) != null
            || SavedJson.isReadBy(context)
            || !context.isEnabled(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    return marks == null
        ? isFromAnObject
        : isMarked.test(marks) || (isFromAnObject && !marks.areComplete());
  }

  private void requireAgreement(
      Object value, String name, Json given, DeserializationContext context) {
    if (!agrees(value, name, given)) {
      throw new RefusedMember(
          context,
          handledType(),
          name,
          "follows from other members, and disagrees with them; leave it out");
    }
  }

  private boolean agrees(Object value, String name, Json given) {
    try {
      Object result = resultOf(value, name);
      if (result instanceof Set<?> set && given != null) {
        return new HashSet<>(Arrays.asList(given.as(Json[].class)))
            .equals(new HashSet<>(set.stream().map(Json::of).toList()));
      }
      // An annotation or a value class may shape its JSON, which takes writing the whole value.
      return Objects.equals(given, Json.of(result))
          || ((LossGuard.isAnnotated(members.get(name).getter())
                  || KotlinClasses.includes(value.getClass()))
              && Objects.equals(given, Json.of(JsonMapping.VALUES.valueToTree(value).get(name))));
    } catch (JacksonException | IllegalArgumentException _) {
      return false;
    }
  }

  /** Null if the getter throws, as it may while the value lacks a member. */
  private Object resultOf(Object value, String name) {
    try {
      var getter = (Method) members.get(name).getter().getMember();
      getter.trySetAccessible();
      return getter.invoke(value);
    } catch (ReflectiveOperationException e) {
      ClassUtil.throwIfError(e.getCause());
      return null;
    }
  }

  private void giveTo(Object value, String name, Json given, DeserializationContext context) {
    String text = Json.of(Collections.singletonMap(name, given)).toString();
    try (JsonParser member =
        new ExactNumberParser(
            JsonMapping.VALUES.createParser(SurrogateEscapes.resolve(text)),
            /* mayRoundFractions= */ true)) {
      member.nextToken();
      super.deserialize(member, context, value);
    }
  }
}
