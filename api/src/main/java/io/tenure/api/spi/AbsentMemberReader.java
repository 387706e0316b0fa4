package io.tenure.api.spi;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tenure.api.WhenAbsent;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.util.JsonParserSequence;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.CreatorProperty;
import tools.jackson.databind.deser.bean.BeanDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.util.NameTransformer;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Reads JSON that an object wrote, perhaps before the class had all of its members. Jackson would
 * make an absent member null or zero. This gives it its {@link WhenAbsent}, or else leaves it to
 * the reading's {@link AbsentMembers}. A reading that has none is not affected.
 */
final class AbsentMemberReader extends DelegatingDeserializer {
  /** The first name is the one that is written, and any others are aliases. */
  private record Member(List<String> names, Field field, boolean isArgument) {}

  private final List<Member> members;

  private AbsentMemberReader(ValueDeserializer<?> standard, List<Member> members) {
    super(standard);
    this.members = members;
  }

  /** Returns {@code standard} if Jackson treats the class's absent members rightly by itself. */
  static ValueDeserializer<?> around(ValueDeserializer<?> standard, JavaType type) {
    ValueDeserializer<?> inner = standard;
    while (inner instanceof DelegatingDeserializer) {
      inner = inner.getDelegatee();
    }
    if (!(inner instanceof BeanDeserializer reader)
        || reader.getValueInstantiator().canCreateUsingDelegate()
        || type.isThrowable()) {
      return standard;
    }
    BeanDescription written = ComputedMembers.writtenBy(type);
    List<Member> members =
        written.findProperties().stream()
            .filter(each -> each.hasField() && reader.hasProperty(each.getName()))
            .filter(each -> isAlwaysWritten(each, written))
            .map(
                each ->
                    new Member(
                        namesOf(each),
                        each.getField().getAnnotated(),
                        reader.findProperty(each.getFullName()) instanceof CreatorProperty))
            .filter(each -> !type.isRecordType() || isDeclared(each))
            .toList();
    return members.isEmpty() ? standard : new AbsentMemberReader(standard, members);
  }

  private static boolean isAlwaysWritten(BeanPropertyDefinition member, BeanDescription owner) {
    return !owner.getClassInfo().hasAnnotation(JsonInclude.class)
        && Stream.of(JsonInclude.class, JsonUnwrapped.class, JsonBackReference.class)
            .noneMatch(member.getPrimaryMember()::hasAnnotation);
  }

  private static List<String> namesOf(BeanPropertyDefinition member) {
    JsonAlias aliases = member.getPrimaryMember().getAnnotation(JsonAlias.class);
    return Stream.concat(
            Stream.of(member.getName()),
            Stream.of(aliases == null ? new String[0] : aliases.value()))
        .toList();
  }

  private static boolean isDeclared(Member member) {
    return member.field().isAnnotationPresent(WhenAbsent.class);
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
    return new AbsentMemberReader(standard, members);
  }

  @Override
  public ValueDeserializer<?> createContextual(DeserializationContext context, BeanProperty place) {
    ValueDeserializer<?> reader = super.createContextual(context, place);
    boolean leavesMembersOut =
        place != null
            && Stream.of(JsonIgnoreProperties.class, JsonIncludeProperties.class)
                .anyMatch(each -> place.getAnnotation(each) != null);
    return leavesMembersOut ? reader.getDelegatee() : reader;
  }

  @Override
  @SuppressWarnings("unchecked") // Jackson's own readers of beans are readers of Object.
  public ValueDeserializer<Object> unwrappingDeserializer(
      DeserializationContext context, NameTransformer names) {
    return (ValueDeserializer<Object>) getDelegatee().unwrappingDeserializer(context, names);
  }

  @Override
  public Object deserialize(JsonParser in, DeserializationContext context) {
    boolean isObject =
        in.hasToken(JsonToken.START_OBJECT)
            || in.hasToken(JsonToken.PROPERTY_NAME)
            || in.hasToken(JsonToken.END_OBJECT);
    if (!isObject || !(context.getAttribute(AbsentMembers.class) instanceof AbsentMembers rule)) {
      return super.deserialize(in, context);
    }
    JsonParser object = Lookahead.parserFor(in, context);
    List<String> given = Lookahead.at(object).names();
    List<Member> declared = new ArrayList<>(0);
    List<AbsentMembers.Absent> others = new ArrayList<>(0);
    for (Member member : members) {
      boolean isAbsent = member.names().stream().noneMatch(given::contains);
      if (isAbsent && isDeclared(member)) {
        declared.add(member);
      } else if (isAbsent) {
        others.add(new AbsentMembers.Absent(member.field(), member.isArgument()));
      }
    }
    JsonParser whole = declared.isEmpty() ? object : withDefaults(declared, object, context);
    return others.isEmpty()
        ? super.deserialize(whole, context)
        : rule.read(handledType(), others, () -> super.deserialize(whole, context), context);
  }

  /** Puts the members at the start of the object, so that a constructor gets them too. */
  private static JsonParser withDefaults(
      List<Member> absent, JsonParser object, DeserializationContext context) {
    TokenBuffer start = context.bufferForInputBuffering(object);
    start.writeObjectId(Lookahead.at(object));
    start.writeStartObject();
    start.writeObjectId(null);
    for (Member member : absent) {
      try (JsonParser value =
          JsonMapping.VALUES.createParser(DeclaredDefault.jsonOf(member.field()))) {
        start.writeName(member.names().getFirst());
        value.nextToken();
        start.copyCurrentStructure(value);
      }
    }
    return JsonParserSequence.createFlattened(
        /* checkForExistingToken= */ false, start.asParserOnFirstToken(context, object), object);
  }
}
