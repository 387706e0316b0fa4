package io.tenure.runtime.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.Json;
import io.tenure.api.spi.ClassFiles;
import io.tenure.api.spi.JsonMapping;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import tools.jackson.core.JacksonException;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.ser.PropertyWriter;
import tools.jackson.databind.ser.VirtualBeanPropertyWriter;
import tools.jackson.databind.ser.bean.BeanSerializerBase;

/**
 * Decides which types are <em>plain</em>: those whose values are decoded, and written as JSON,
 * without any of their author's code or annotations having a say. They are
 *
 * <ul>
 *   <li>strings, primitives, bytes, {@link Json}, enums, and the {@link #CONVERTED} classes;
 *   <li>records of plain members, with the compiler's own constructor and accessors, and no getter;
 *   <li>sealed types whose variants are plain;
 *   <li>a List, an Optional, or a Map with string keys, of a plain type; and a Set of strings,
 *       whole numbers or constants.
 * </ul>
 *
 * <p>A type that contains itself is not plain.
 */
final class PlainForms {
  /** Whatever JVM has stored such a value, every other can make it again. */
  private static final Set<Class<?>> CONVERTED =
      Set.of(
          BigInteger.class,
          BigDecimal.class,
          UUID.class,
          Instant.class,
          Duration.class,
          LocalDate.class,
          LocalTime.class,
          LocalDateTime.class,
          OffsetDateTime.class);

  private static final Map<Class<?>, Integer> OTHER_TAGS =
      Map.of(
          Boolean.class, Tag.TRUE,
          Byte.class, Tag.BYTE,
          Short.class, Tag.SHORT,
          Character.class, Tag.CHAR,
          Float.class, Tag.FLOAT,
          Double.class, Tag.DOUBLE,
          byte[].class, Tag.BYTES);

  /** A generic type may lead to ever new types. */
  private static final int MAX_TYPES = 256;

  private final SerializationContext json = JsonMapping.VALUES._serializationContext();

  /** The value is null for a type that is not plain, or whose form is still being made. */
  private final Map<DeclaredType, PlainForm> known = new HashMap<>();

  private PlainForms() {}

  /** Null unless the type is plain. */
  static PlainForm of(DeclaredType type) {
    try {
      return new PlainForms().formOf(type);
    } catch (JacksonException | UnfitValue | TypeNotPresentException | LinkageError _) {
      // It is for the code that decodes or writes such a value to report that, if any does.
      return null;
    }
  }

  private PlainForm formOf(DeclaredType type) {
    if (!known.containsKey(type) && known.size() < MAX_TYPES) {
      known.put(type, null);
      known.put(type, newFormOf(type));
    }
    return known.get(type);
  }

  private PlainForm newFormOf(DeclaredType type) {
    Class<?> raw = type.boxed;
    if (raw == String.class) {
      return new PlainForm.Text(type);
    } else if (raw == Long.class || raw == Integer.class) {
      return new PlainForm.Whole(type, raw == Long.class ? Tag.LONG : Tag.INT);
    } else if (raw == Json.class) {
      return new PlainForm.Raw(type, Conversions.forClass(raw));
    } else if (SentContents.isAnnotated(raw)) {
      return null;
    } else if (OTHER_TAGS.containsKey(raw)) {
      return single(type, OTHER_TAGS.get(raw));
    } else if (CONVERTED.contains(raw)) {
      return single(type, Tag.CONVERTED);
    } else if (raw.isEnum()) {
      return constants(type);
    } else if (raw == List.class || raw == Optional.class) {
      return elements(type, raw == List.class ? Container.LIST : Container.OPTIONAL, 0);
    } else if (raw == Set.class) {
      return hasFixedEquality(type.element(0).boxed) ? elements(type, Container.SET, 0) : null;
    } else if (raw == Map.class) {
      return type.element(0).boxed == String.class ? elements(type, Container.MAP, 1) : null;
    } else if (raw.isInterface() && raw.isSealed() && !ClassLayout.isOfJdk(raw)) {
      return variants(type);
    }
    return type.layout() instanceof Struct struct && struct.isJavaRecord && !struct.runsUserCode
        ? members(type, struct)
        : null;
  }

  /** Elements that were distinct when they were stored must still be so. */
  private static boolean hasFixedEquality(Class<?> type) {
    return type == String.class || type == Long.class || type == Integer.class || type.isEnum();
  }

  private PlainForm single(DeclaredType type, int tag) {
    return new PlainForm.Single(type, tag, json.findContentValueSerializer(type.boxed, null));
  }

  /** A constant with a body has a class of its own, which may have annotations too. */
  private PlainForm constants(DeclaredType type) {
    return Arrays.stream(type.boxed.getEnumConstants())
            .anyMatch(constant -> SentContents.isAnnotated(constant.getClass()))
        ? null
        : new PlainForm.Constants(type, json.findContentValueSerializer(type.boxed, null));
  }

  private PlainForm elements(DeclaredType type, Container container, int index) {
    PlainForm element = formOf(type.element(index));
    return element == null ? null : new PlainForm.Elements(type, container, element);
  }

  private PlainForm variants(DeclaredType type) {
    List<DeclaredType.Subtype> variants = type.variants().map(type::subtype).toList();
    var names = new byte[variants.size()][];
    var forms = new PlainForm[variants.size()];
    for (int i = 0; i < forms.length; i++) {
      names[i] = variants.get(i).name().getBytes(UTF_8);
      forms[i] = formOf(variants.get(i).type());
      if (forms[i] == null) {
        return null;
      }
    }
    return isClosed(type.boxed) ? new PlainForm.Variants(type, names, forms) : null;
  }

  /** Whether its variants are all the classes that a value can have. */
  private static boolean isClosed(Class<?> type) {
    return type.isRecord()
        || type.isEnum()
        || (type.isSealed()
            && Arrays.stream(type.getPermittedSubclasses()).allMatch(PlainForms::isClosed));
  }

  private PlainForm members(DeclaredType type, Struct struct) {
    DeclaredType[] types = type.members(struct);
    var forms = new PlainForm[types.length];
    for (int i = 0; i < forms.length; i++) {
      forms[i] = formOf(types[i]);
      if (forms[i] == null) {
        return null;
      }
    }
    ValueSerializer<?> serializer = json.findContentValueSerializer(struct.type, null);
    if (!(serializer instanceof BeanSerializerBase)) {
      return null;
    }
    List<PropertyWriter> written = new ArrayList<>();
    serializer.properties().forEachRemaining(written::add);
    // Without annotations, only the name of a variant is such a member.
    boolean isVariant =
        !written.isEmpty() && written.getFirst() instanceof VirtualBeanPropertyWriter;
    var variantMember = isVariant ? new SerializedString(written.removeFirst().getName()) : null;
    if (written.size() != forms.length) {
      return null;
    }
    var names = new SerializableString[forms.length];
    for (int i = 0; i < forms.length; i++) {
      if (!(written.get(i).getMember().getMember() instanceof Method accessor)
          || !onlyReturns(accessor, struct.members[i].name)) {
        return null;
      }
      names[i] = new SerializedString(written.get(i).getName());
    }
    var variant = isVariant ? new SerializedString(struct.type.getSimpleName()) : null;
    return new PlainForm.Members(type, names, forms, variantMember, variant);
  }

  private static boolean onlyReturns(Method accessor, String field) {
    List<Instruction> code = ClassFiles.instructionsOf(accessor);
    return code.size() == 3
        && code.get(0).opcode() == Opcode.ALOAD_0
        && code.get(1) instanceof FieldInstruction read
        && read.opcode() == Opcode.GETFIELD
        && read.name().equalsString(field)
        && code.get(2).opcode().kind() == Opcode.Kind.RETURN;
  }
}
