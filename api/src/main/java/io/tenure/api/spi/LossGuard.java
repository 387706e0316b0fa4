package io.tenure.api.spi;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JsonIgnore;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.bean.BeanSerializerBase;
import tools.jackson.databind.ser.impl.UnknownSerializer;
import tools.jackson.databind.ser.jackson.JsonValueSerializer;
import tools.jackson.databind.ser.jdk.JDKKeySerializers;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.MapType;
import tools.jackson.databind.util.ClassUtil;

/** Refuses to write the values of which Jackson would show only a part. */
final class LossGuard extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public ValueSerializer<?> modifySerializer(
      SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> standard) {
    Class<?> type = bean.getBeanClass();
    boolean isBean = standard instanceof BeanSerializerBase;
    Optional<String> lost =
        standard instanceof JsonValueSerializer ? Optional.empty() : lostField(bean, isBean);
    if (lost.isPresent()) {
      return new Refusal(
          type, "takes its form from the JDK, so JSON has no place for " + lost.get());
    } else if (!isBean && standard != null && !(standard instanceof UnknownSerializer)) {
      return standard;
    } else if (ClassUtil.isJDKClass(type) && bean.getType().isConcrete() && type != Object.class) {
      return new Refusal(type, "is a class of the JDK that has no form in JSON");
    } else if ((type.isHidden() || type.isAnonymousClass())
        && bean.get().findProperties().isEmpty()) {
      return new Refusal(type, "is a lambda or an anonymous class without members");
    }
    var names = new HashSet<String>();
    for (Field field : userFields(type)) {
      if (!names.add(field.getName())) {
        return new Refusal(type, "has two fields named " + field.getName());
      }
    }
    return standard;
  }

  @Override
  public ValueSerializer<?> modifyCollectionSerializer(
      SerializationConfig config,
      CollectionType type,
      BeanDescription.Supplier bean,
      ValueSerializer<?> standard) {
    return unlessExtended(type.getRawClass(), standard);
  }

  @Override
  public ValueSerializer<?> modifyMapSerializer(
      SerializationConfig config,
      MapType type,
      BeanDescription.Supplier bean,
      ValueSerializer<?> standard) {
    return unlessExtended(type.getRawClass(), standard);
  }

  /** Jackson's last resort for a key is toString, which need not show the whole of it. */
  @Override
  public ValueSerializer<?> modifyKeySerializer(
      SerializationConfig config,
      JavaType type,
      BeanDescription.Supplier bean,
      ValueSerializer<?> standard) {
    boolean isComposite =
        !ClassUtil.isJDKClass(type.getRawClass())
            || (type.isContainerType() && !type.hasRawClass(byte[].class))
            || type.isReferenceType();
    return isComposite && !type.isEnumImplType() && standard instanceof JDKKeySerializers.Default
        ? new Refusal(type.getRawClass(), "cannot be a key in JSON unless it has a @JsonKey method")
        : standard;
  }

  /**
   * A collection is written as its elements. A subclass of ArrayList or HashMap loses all that it
   * adds. Any other one needs fields for the elements, and loses the rest.
   */
  private static ValueSerializer<?> unlessExtended(Class<?> type, ValueSerializer<?> standard) {
    List<Field> fields =
        userFields(type).stream()
            .filter(field -> !field.isAnnotationPresent(JsonIgnore.class))
            .toList();
    List<Field> added =
        new ArrayList<>(
            extendsConcreteJdkClass(type) ? fields : ElementFields.othersAmong(fields, type));
    fields.stream().filter(LossGuard::isShownAndHoldsNoElements).forEach(added::add);
    return !added.isEmpty() && ClassUtil.isJacksonStdImpl(standard)
        ? new Refusal(
            type, "is a collection, so JSON has no place for " + added.getFirst().getName())
        : standard;
  }

  private static boolean isShownAndHoldsNoElements(Field field) {
    Class<?> type = field.getType();
    return Modifier.isPublic(field.getModifiers())
        && !type.isArray()
        && !Iterable.class.isAssignableFrom(type)
        && !Map.class.isAssignableFrom(type);
  }

  /**
   * A subclass of Date is written as a time, a Map.Entry as its key and value, and an exception
   * without its private fields. If Jackson's annotations pick the members, the author has chosen.
   */
  private static Optional<String> lostField(BeanDescription.Supplier bean, boolean isBean) {
    Class<?> type = bean.getBeanClass();
    List<Field> fields =
        userFields(type).stream()
            .filter(field -> !field.isAnnotationPresent(JsonIgnore.class))
            .toList();
    Optional<String> lost = Optional.empty();
    if (extendsConcreteJdkClass(type)) {
      lost =
          fields.stream()
              .filter(field -> !isBean || !isMember(field, bean.get()))
              .map(Field::getName)
              .findFirst();
    } else if (!isBean && isEntry(type) && fields.size() > 2 && !linksToOtherEntries(fields)) {
      lost = Optional.of("one of its " + fields.size() + " fields");
    }
    return lost.filter(_ -> !isBean || !hasAnnotatedPart(bean.getClassInfo()));
  }

  private static boolean isEntry(Class<?> type) {
    return Map.Entry.class.isAssignableFrom(type);
  }

  /** Such an entry is a node of some library's map, and its further fields belong to that. */
  private static boolean linksToOtherEntries(List<Field> fields) {
    return fields.stream().map(Field::getType).anyMatch(LossGuard::isEntry);
  }

  private static boolean isMember(Field field, BeanDescription bean) {
    return bean.findProperties().stream()
        .anyMatch(
            member ->
                member.getInternalName().equals(field.getName())
                    || (member.hasGetter()
                        && member.getGetter().getName().equals(field.getName())));
  }

  private static boolean hasAnnotatedPart(AnnotatedClass type) {
    List<Annotated> parts = new ArrayList<>(List.of(type));
    type.fields().forEach(parts::add);
    type.memberMethods().forEach(parts::add);
    return parts.stream().anyMatch(LossGuard::isAnnotated);
  }

  /** Whether it has one of Jackson's annotations. */
  static boolean isAnnotated(Annotated part) {
    return part.annotations()
        .anyMatch(each -> each.annotationType().isAnnotationPresent(JacksonAnnotation.class));
  }

  private static boolean extendsConcreteJdkClass(Class<?> type) {
    Class<?> base = type;
    while (base != null && !ClassUtil.isJDKClass(base)) {
      base = base.getSuperclass();
    }
    return base != null && base != Object.class && !Modifier.isAbstract(base.getModifiers());
  }

  static List<Field> userFields(Class<?> type) {
    var fields = new ArrayList<Field>();
    for (Class<?> each = type;
        each != null && !ClassUtil.isJDKClass(each);
        each = each.getSuperclass()) {
      Arrays.stream(each.getDeclaredFields())
          .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
          .filter(field -> !field.isSynthetic())
          .forEach(fields::add);
    }
    return fields;
  }

  /** Fails only once there is a value, so that the error has the path to it. */
  static final class Refusal extends ValueSerializer<Object> {
    private final String reason;

    Refusal(Class<?> type, String why) {
      this.reason =
          (type.getSimpleName().isEmpty() ? type.getName() : type.getSimpleName()) + " " + why;
    }

    @Override
    public void serialize(Object value, JsonGenerator out, SerializationContext context) {
      throw DatabindException.from(out, reason);
    }
  }
}
