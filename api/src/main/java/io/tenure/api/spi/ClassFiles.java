package io.tenure.api.spi;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.NameAndTypeEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Reads from class files what reflection does not show. It runs none of a class's code. */
public final class ClassFiles {
  private ClassFiles() {}

  /** This goes by the loader, since a library's packages may be named like the JDK's. */
  public static boolean isOfJdk(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader.equals(ClassLoader.getPlatformClassLoader());
  }

  /** The instructions of a method or a constructor. Empty if its class has no file. */
  public static List<Instruction> instructionsOf(Executable executable) {
    return modelOf(executable).map(ClassFiles::instructionsOf).orElse(List.of());
  }

  static List<Instruction> instructionsOf(MethodModel method) {
    return method.code().stream()
        .flatMap(code -> code.elementStream())
        .filter(Instruction.class::isInstance)
        .map(Instruction.class::cast)
        .toList();
  }

  /** Whether the field is only ever given a {@code new Object()} of its own, as a lock is. */
  public static boolean holdsOwnObject(Field field) {
    if (field.getGenericType() != Object.class
        || (field.getModifiers() & (Modifier.FINAL | Modifier.PRIVATE)) == 0) {
      return false;
    }
    String owner = field.getDeclaringClass().getName().replace('.', '/');
    List<Instruction> code =
        Arrays.stream(field.getDeclaringClass().getNestMembers())
            .flatMap(type -> modelOf(type).stream())
            .flatMap(type -> type.methods().stream())
            .flatMap(method -> instructionsOf(method).stream())
            .toList();
    // Such an assignment is five instructions: aload_0, new, dup, the constructor's call and
    // putfield.
    List<Integer> puts =
        IntStream.range(0, code.size())
            .filter(
                at ->
                    code.get(at) instanceof FieldInstruction put
                        && put.opcode() == Opcode.PUTFIELD
                        && put.owner().asInternalName().equals(owner)
                        && put.name().equalsString(field.getName()))
            .boxed()
            .toList();
    return !puts.isEmpty()
        && puts.stream()
            .allMatch(
                at ->
                    at >= 4
                        && code.get(at - 4).opcode() == Opcode.ALOAD_0
                        && code.get(at - 3) instanceof NewObjectInstruction);
  }

  /** False if the constructor leaves its work to another one of its class. */
  public static boolean callsSuper(Constructor<?> constructor) {
    String parent = constructor.getDeclaringClass().getSuperclass().getName().replace('.', '/');
    return instructionsOf(constructor).stream()
        .anyMatch(
            each ->
                each instanceof InvokeInstruction call
                    && call.name().equalsString("<init>")
                    && call.owner().asInternalName().equals(parent));
  }

  public static boolean isByLombok(Executable function) {
    return modelOf(function)
        .flatMap(model -> model.findAttribute(Attributes.runtimeInvisibleAnnotations()))
        .stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .anyMatch(annotation -> annotation.className().equalsString("Llombok/Generated;"));
  }

  /** Whether the instruction is a literal null, zero or false. */
  static boolean isZero(Instruction instruction) {
    return switch (instruction.opcode()) {
      case ACONST_NULL, ICONST_0, LCONST_0, FCONST_0, DCONST_0 -> true;
      default -> false;
    };
  }

  /** Whether code of the class, other than its static initializer, can make one of this type. */
  static boolean makesInstancesLater(Class<?> maker, Class<?> type) {
    String name = type.getName().replace('.', '/');
    ClassModel model = modelOf(maker).orElse(null);
    return model != null
        && (refersToConstructor(model, name)
            || model.methods().stream()
                .filter(method -> !method.methodName().equalsString("<clinit>"))
                .flatMap(method -> instructionsOf(method).stream())
                .anyMatch(
                    each ->
                        each instanceof NewObjectInstruction made
                            && made.className().asInternalName().equals(name)));
  }

  /** The classes within this one that its file names, anonymous and local ones too. */
  static Stream<Class<?>> classesWithin(Class<?> type) {
    return modelOf(type).flatMap(model -> model.findAttribute(Attributes.innerClasses())).stream()
        .flatMap(inner -> inner.classes().stream())
        .map(each -> each.innerClass().asInternalName().replace('/', '.'))
        .filter(name -> name.startsWith(type.getName() + "$"))
        .flatMap(name -> load(name, type.getClassLoader()).stream());
  }

  /** Empty if the loader lacks it, or if it is an array's type. */
  public static Optional<Class<?>> load(ClassDesc type, ClassLoader loader) {
    String descriptor = type.descriptorString();
    return type.isClassOrInterface()
        ? load(descriptor.substring(1, descriptor.length() - 1).replace('/', '.'), loader)
        : Optional.empty();
  }

  private static Optional<Class<?>> load(String name, ClassLoader loader) {
    try {
      return Optional.of(Class.forName(name, /* initialize= */ false, loader));
    } catch (ClassNotFoundException | NoClassDefFoundError _) {
      // It may extend a class of an optional library that the application lacks.
      return Optional.empty();
    }
  }

  /** As {@code Plan::new} does. */
  private static boolean refersToConstructor(ClassModel model, String owner) {
    return StreamSupport.stream(model.constantPool().spliterator(), false)
        .anyMatch(
            entry ->
                entry instanceof MethodHandleEntry handle
                    && handle.reference().name().equalsString("<init>")
                    && handle.reference().owner().asInternalName().equals(owner));
  }

  /** Whether a static field is initialised with the value of another one. */
  static boolean isAlias(Field field) {
    return isInitialisedBy(Opcode.GETSTATIC, field);
  }

  /** Whether a static field is initialised with a new instance. */
  static boolean isMadeInPlace(Field field) {
    return isInitialisedBy(Opcode.INVOKESPECIAL, field);
  }

  private static boolean isInitialisedBy(Opcode source, Field field) {
    List<Instruction> code =
        modelOf(field.getDeclaringClass()).stream()
            .flatMap(type -> type.methods().stream())
            .filter(method -> method.methodName().equalsString("<clinit>"))
            .flatMap(method -> instructionsOf(method).stream())
            .filter(each -> each.opcode() != Opcode.CHECKCAST)
            .toList();
    return IntStream.range(1, code.size())
        .anyMatch(
            at ->
                code.get(at - 1).opcode() == source
                    && code.get(at) instanceof FieldInstruction put
                    && put.opcode() == Opcode.PUTSTATIC
                    && put.name().equalsString(field.getName()));
  }

  /** Whether the class's code names a method of this name and descriptor, in whichever class. */
  public static boolean refersToMethod(Class<?> type, String name, String descriptor) {
    return modelOf(type).stream()
        .flatMap(model -> StreamSupport.stream(model.constantPool().spliterator(), false))
        .anyMatch(
            entry ->
                entry instanceof NameAndTypeEntry member
                    && member.name().equalsString(name)
                    && member.type().equalsString(descriptor));
  }

  /** Empty for a class that was made at run time, such as a lambda's or a proxy's. */
  static Optional<ClassModel> modelOf(Class<?> type) {
    try (InputStream in =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      return in == null ? Optional.empty() : Optional.of(ClassFile.of().parse(in.readAllBytes()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  static Optional<MethodModel> modelOf(Executable executable) {
    String name = executable instanceof Method ? executable.getName() : "<init>";
    Class<?> result = executable instanceof Method method ? method.getReturnType() : void.class;
    String descriptor =
        MethodType.methodType(result, executable.getParameterTypes()).toMethodDescriptorString();
    return modelOf(executable.getDeclaringClass()).stream()
        .flatMap(type -> type.methods().stream())
        .filter(method -> method.methodName().equalsString(name))
        .filter(method -> method.methodType().equalsString(descriptor))
        .findAny();
  }

  /**
   * The names of the parameters, with null for one that is not known. Most builds leave out the
   * names that reflection shows, but put in those for debuggers.
   */
  public static List<String> parameterNames(Executable executable) {
    Parameter[] parameters = executable.getParameters();
    if (Arrays.stream(parameters).allMatch(Parameter::isNamePresent)) {
      return Arrays.stream(parameters).map(Parameter::getName).toList();
    }
    Map<Integer, String> locals = new HashMap<>();
    modelOf(executable).flatMap(MethodModel::code).stream()
        .flatMap(code -> code.findAttributes(Attributes.localVariableTable()).stream())
        .flatMap(table -> table.localVariables().stream())
        .filter(local -> local.startPc() == 0)
        .forEach(local -> locals.put(local.slot(), local.name().stringValue()));
    return parameterSlots(executable).stream().map(locals::get).toList();
  }

  /** The number of the local variable that holds each parameter. */
  static List<Integer> parameterSlots(Executable executable) {
    List<Integer> slots = new ArrayList<>();
    int slot = Modifier.isStatic(executable.getModifiers()) ? 0 : 1;
    for (Class<?> type : executable.getParameterTypes()) {
      slots.add(slot);
      slot += TypeKind.from(type).slotSize();
    }
    return slots;
  }
}
