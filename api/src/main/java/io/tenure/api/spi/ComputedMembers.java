package io.tenure.api.spi;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.introspect.ClassIntrospector;
import tools.jackson.databind.util.NameTransformer;

/**
 * Finds the members that a class writes from a getter, although they only follow from its fields.
 */
final class ComputedMembers {
  /** What would take such a member, if it were read like any other. */
  enum Taker {
    /** Nothing, so it would be refused as unknown. */
    NONE,
    /** A member that has its name as a {@code @JsonAlias}. */
    ALIAS,
    /**
     * The setter of a field with a like name, as {@code setOpen} is for the field {@code isOpen}.
     */
    SETTER,
    /** A method or a field with {@code @JsonAnySetter}. */
    ANY_SETTER,
    /** A constructor's parameter with {@code @JsonAnySetter}. */
    ANY_PARAMETER
  }

  /**
   * One such member.
   *
   * @param primary the member whose value an alias or a setter would replace, and otherwise null
   */
  record Computed(AnnotatedMember getter, Taker taker, String primary) {
    Computed renamedBy(NameTransformer renaming) {
      return new Computed(getter, taker, primary == null ? null : renaming.transform(primary));
    }
  }

  private ComputedMembers() {}

  static BeanDescription writtenBy(JavaType type) {
    SerializationConfig writing = JsonMapping.VALUES.serializationConfig();
    ClassIntrospector classes = writing.classIntrospectorInstance().forOperation(writing);
    return classes.introspectForSerialization(type, classes.introspectClassAnnotations(type));
  }

  /** By name. Those that the class's annotations tell its reader to ignore are left out. */
  static Map<String, Computed> of(
      DeserializationConfig config, BeanDescription bean, BeanDeserializerBase reader) {
    Map<String, SettableBeanProperty> read = new HashMap<>();
    Map<String, String> aliases = new HashMap<>();
    reader.properties().forEachRemaining(member -> read.put(member.getName(), member));
    read.forEach(
        (name, member) ->
            member.findAliases(config).forEach(alias -> aliases.put(alias.getSimpleName(), name)));
    Taker ofUnknown =
        bean.findAnySetterAccessor() != null && !bean.isRecordType()
            ? Taker.ANY_SETTER
            : reader.hasAnySetter() ? Taker.ANY_PARAMETER : Taker.NONE;

    Map<String, Computed> found = new HashMap<>();
    List<BeanPropertyDefinition> written = writtenBy(bean.getType()).findProperties();
    for (BeanPropertyDefinition member : written) {
      String name = member.getName();
      if (!member.hasGetter() || member.getGetter().hasAnnotation(JsonUnwrapped.class)) {
        continue;
      }
      if (!read.containsKey(name)) {
        Taker taker = aliases.containsKey(name) ? Taker.ALIAS : ofUnknown;
        found.put(name, new Computed(member.getGetter(), taker, aliases.get(name)));
      } else if (member.hasSetter() && !member.hasField() && !member.hasConstructorParameter()) {
        written.stream()
            .filter(other -> !other.hasGetter() && read.containsKey(other.getName()))
            .filter(other -> other.getName().matches("(?i)(is|_|m_?)?" + Pattern.quote(name)))
            .findFirst()
            .ifPresent(
                field ->
                    found.put(
                        name, new Computed(member.getGetter(), Taker.SETTER, field.getName())));
      }
    }
    found.keySet().removeAll(bean.getIgnoredPropertyNames());
    var listed = config.getDefaultPropertyIgnorals(bean.getBeanClass(), bean.getClassInfo());
    found.keySet().removeAll(listed == null ? Set.of() : listed.findIgnoredForDeserialization());
    return found;
  }
}
