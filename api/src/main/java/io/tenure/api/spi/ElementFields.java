package io.tenure.api.spi;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.util.ClassUtil;

/**
 * Finds the fields on which a collection's elements depend.
 *
 * <p>JSON shows a collection as its elements. A class that extends {@code AbstractList} needs
 * fields for those, and may have others, such as the cursor of a page. Their types do not tell them
 * apart, but the code does: a field that is never read while the elements are listed cannot show in
 * them. So this follows the calls from the methods that list the elements, and notes each field
 * read.
 */
final class ElementFields {
  /** The methods by which Jackson, or the JDK's abstract collections, get at the elements. */
  private static final List<String> LISTING =
      List.of("iterator", "listIterator", "get", "size", "entrySet");

  /** Their collections are only elements, though they have fields such as a load factor. */
  private static final List<String> LIBRARIES =
      List.of(
          "com.google.common.",
          "com.google.protobuf.",
          "com.google.gson.",
          "org.apache.commons.collections",
          "org.eclipse.collections.",
          "it.unimi.dsi.",
          "org.pcollections.",
          "org.agrona.",
          "io.vavr.",
          "kotlin.",
          "kotlinx.",
          "scala.",
          "clojure.",
          "groovy.");

  private final Class<?> collection;
  private final Map<Class<?>, List<MethodModel>> methods = new HashMap<>();
  private final Set<MethodModel> reached = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<MethodModel> unread = new ArrayDeque<>();
  private final Set<String> fieldsRead = new HashSet<>();
  private final Set<ConstantDesc> constantsRead = new HashSet<>();

  private ElementFields(Class<?> collection) {
    this.collection = collection;
  }

  /** Those of a collection's fields that play no part in its elements. */
  static List<Field> othersAmong(List<Field> fields, Class<?> collection) {
    List<Field> own =
        fields.stream().filter(field -> !isOfLibrary(field.getDeclaringClass())).toList();
    if (own.isEmpty()) {
      return own;
    }
    var search = new ElementFields(collection);
    LISTING.forEach(name -> search.reach(collection, name));
    while (!search.unread.isEmpty()) {
      ClassFiles.instructionsOf(search.unread.remove()).forEach(search::follow);
    }
    return own.stream().filter(field -> !search.isRead(field)).toList();
  }

  /** The compiler puts the value of a constant field in place of each read of it. */
  private boolean isRead(Field field) {
    return fieldsRead.contains(field.getName())
        || ClassFiles.modelOf(field.getDeclaringClass()).stream()
            .flatMap(type -> type.fields().stream())
            .filter(model -> model.fieldName().equalsString(field.getName()))
            .flatMap(model -> model.findAttribute(Attributes.constantValue()).stream())
            .anyMatch(value -> constantsRead.contains(value.constant().constantValue()));
  }

  /** A library's package may have been moved under another, as when a jar is shaded. */
  private static boolean isOfLibrary(Class<?> type) {
    return LIBRARIES.stream().anyMatch(prefix -> ("." + type.getName()).contains("." + prefix));
  }

  private void follow(Instruction instruction) {
    switch (instruction) {
      case FieldInstruction field when field.opcode() == Opcode.GETFIELD -> {
        if (classOf(field.owner().asSymbol()).isAssignableFrom(collection)) {
          fieldsRead.add(field.name().stringValue());
        }
      }
      case ConstantInstruction constant -> constantsRead.add(constant.constantValue());
      case InvokeInstruction call ->
          reachCallee(call.owner().asSymbol(), call.name().stringValue());
      case InvokeDynamicInstruction lambda -> {
        for (ConstantDesc argument : lambda.bootstrapArgs()) {
          if (argument instanceof DirectMethodHandleDesc body) {
            reachCallee(body.owner(), body.methodName());
          }
        }
      }
      case NewObjectInstruction made -> {
        // The JDK may call any method of an iterator or an entry.
        Class<?> helper = classOf(made.className().asSymbol());
        if (!helper.isAssignableFrom(collection)) {
          reach(helper, null);
        }
      }
      default -> {}
    }
  }

  private void reachCallee(ClassDesc owner, String name) {
    Class<?> declared = classOf(owner);
    // A call on one of the JDK's types goes to a collection inside this one, or to an element.
    if (!ClassUtil.isJDKClass(declared)) {
      reach(declared.isAssignableFrom(collection) ? collection : declared, name);
    }
  }

  /** Queues the methods of this name that a class declares or inherits, or all if it is null. */
  private void reach(Class<?> type, String name) {
    if (type == null || ClassUtil.isJDKClass(type)) {
      return;
    }
    methods
        .computeIfAbsent(
            type, _ -> ClassFiles.modelOf(type).map(ClassModel::methods).orElse(List.of()))
        .stream()
        .filter(method -> name == null || method.methodName().equalsString(name))
        .filter(reached::add)
        .forEach(unread::add);
    reach(type.getSuperclass(), name);
    Arrays.stream(type.getInterfaces()).forEach(each -> reach(each, name));
  }

  /** A class that cannot be loaded has no code that could run, and neither has Void. */
  private Class<?> classOf(ClassDesc symbol) {
    String descriptor = symbol.descriptorString();
    try {
      String name = descriptor.substring(1, descriptor.length() - 1).replace('/', '.');
      return Class.forName(name, /* initialize= */ false, collection.getClassLoader());
    } catch (ClassNotFoundException | NoClassDefFoundError _) {
      return Void.class;
    }
  }
}
