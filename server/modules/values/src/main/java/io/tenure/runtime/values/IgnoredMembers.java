package io.tenure.runtime.values;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tenure.api.spi.JsonMapping;
import java.util.HashSet;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.ClassIntrospector;

/** The members that a class's annotations keep out of its JSON. Nobody expects them to arrive. */
public final class IgnoredMembers {
  private static final ClassValue<Set<String>> NAMES =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          try {
            return namesIn(type);
          } catch (JacksonException | IllegalArgumentException | IllegalStateException _) {
            // Its annotations contradict each other, which whoever reads it will report.
            return Set.of();
          }
        }
      };

  private IgnoredMembers() {}

  public static boolean has(Class<?> type, String member) {
    return NAMES.get(type).contains(member);
  }

  private static Set<String> namesIn(Class<?> type) {
    DeserializationConfig config = JsonMapping.VALUES.deserializationConfig();
    ClassIntrospector classes = config.classIntrospectorInstance().forOperation(config);
    JavaType javaType = JsonMapping.VALUES.constructType(type);
    AnnotatedClass annotated = classes.introspectClassAnnotations(javaType);
    BeanDescription bean = classes.introspectForDeserialization(javaType, annotated);
    // Jackson learns which members are ignored as it collects the others.
    var _ = bean.findProperties();
    var names = new HashSet<>(bean.getIgnoredPropertyNames());
    var listed = config.getDefaultPropertyIgnorals(type, annotated);
    names.addAll(listed == null ? Set.of() : listed.findIgnoredForSerialization());
    // It does not list those that a record's constructor has to be given.
    ClassLayout.fieldsOf(type).stream()
        .filter(field -> field.isAnnotationPresent(JsonIgnore.class))
        .forEach(field -> names.add(field.getName()));
    return names;
  }
}
