package io.tenure.api.spi;

import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AccessorNamingStrategy;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.DefaultAccessorNamingStrategy;

/**
 * Keeps a record's method {@code isX} or {@code getX} from replacing its component {@code x} in
 * JSON. A method that has one of Jackson's annotations still does. Kotlin's properties get their
 * names from {@link KotlinNaming}.
 */
final class ComponentsFirst extends DefaultAccessorNamingStrategy.Provider {
  private static final long serialVersionUID = 1;

  @Override
  public AccessorNamingStrategy forPOJO(MapperConfig<?> config, AnnotatedClass type) {
    AccessorNamingStrategy standard = super.forPOJO(config, type);
    return KotlinClasses.includes(type.getRawType())
        ? new KotlinNaming(standard, type.getRawType())
        : standard;
  }

  @Override
  public AccessorNamingStrategy forRecord(MapperConfig<?> config, AnnotatedClass record) {
    return new DefaultAccessorNamingStrategy.RecordNaming(config, record) {
      @Override
      public String findNameForRegularGetter(AnnotatedMethod method, String name) {
        return unlessTaken(super.findNameForRegularGetter(method, name), method);
      }

      @Override
      public String findNameForIsGetter(AnnotatedMethod method, String name) {
        return unlessTaken(super.findNameForIsGetter(method, name), method);
      }

      private String unlessTaken(String member, AnnotatedMethod method) {
        boolean isTaken =
            member != null && _fieldNames.contains(member) && !member.equals(method.getName());
        return isTaken && !LossGuard.isAnnotated(method) ? null : member;
      }
    };
  }
}
