package io.tenure.runtime.values;

import io.tenure.api.spi.ClassFiles;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The code that a constructor can reach: that of its own class and superclasses, and the methods of
 * other classes that take an instance.
 *
 * <p>No reading of code is exact, so this one knows only a <em>fixed assignment</em>, as a field's
 * initializer makes. It stands in a constructor before any branch, and reads no variable. Any other
 * way of setting a field counts as unknown, and so does fetching a value that can be changed.
 */
final class ConstructorCode {
  private static final Set<Class<?>> UNCHANGEABLE =
      Set.of(BigDecimal.class, BigInteger.class, UUID.class);

  private final List<Class<?>> lineage;
  private final Map<Executable, List<Instruction>> reached = new HashMap<>();

  ConstructorCode(Constructor<?> constructor) {
    this.lineage =
        Stream.<Class<?>>iterate(
                constructor.getDeclaringClass(),
                it -> !ClassFiles.isOfJdk(it),
                Class::getSuperclass)
            .toList();
    Deque<Executable> next = new ArrayDeque<>(List.of(constructor));
    while (!next.isEmpty()) {
      Executable code = next.pop();
      if (!reached.containsKey(code)) {
        reached.put(code, ClassFiles.instructionsOf(code));
        reached.get(code).stream().flatMap(this::targetsOf).forEach(next::add);
      }
    }
  }

  /** Whether both certainly leave the field as the same fixed assignments make it. */
  boolean agreesWith(ConstructorCode other, Field field) {
    Optional<Set<List<Object>>> own = assignmentsTo(field);
    return own.isPresent() && own.equals(other.assignmentsTo(field));
  }

  /** Empty if any is not fixed. */
  private Optional<Set<List<Object>>> assignmentsTo(Field field) {
    Set<List<Object>> assignments = new HashSet<>();
    for (Map.Entry<Executable, List<Instruction>> each : reached.entrySet()) {
      List<Instruction> code = each.getValue();
      boolean mayBeSkipped = !(each.getKey() instanceof Constructor);
      int lastLoad = 0;
      for (int at = 0; at < code.size(); at++) {
        switch (code.get(at)) {
          case LoadInstruction _ -> lastLoad = at;
          case BranchInstruction _, TableSwitchInstruction _, LookupSwitchInstruction _ ->
              mayBeSkipped = true;
          case FieldInstruction it when is(field, it) && it.opcode() == Opcode.PUTFIELD -> {
            if (mayBeSkipped
                || code.get(lastLoad).opcode() != Opcode.ALOAD_0
                || !takesNothing(code.get(lastLoad + 1))) {
              return Optional.empty();
            }
            assignments.add(
                code.subList(lastLoad + 1, at).stream().map(ConstructorCode::meaningOf).toList());
          }
          case FieldInstruction it when is(field, it) && canChange(field.getType()) -> {
            return Optional.empty();
          }
          default -> {}
        }
      }
    }
    return Optional.of(assignments);
  }

  private boolean is(Field field, FieldInstruction access) {
    return access.name().equalsString(field.getName()) && isOwn(access.owner().asSymbol());
  }

  private static boolean canChange(Class<?> type) {
    return !type.isPrimitive()
        && !type.isEnum()
        && !Scalars.CLASSES.contains(type)
        && !UNCHANGEABLE.contains(type)
        && !(type.getPackageName().equals("java.time") && !type.isArray());
  }

  /** Whether it leaves alone what is on the operand stack. */
  private static boolean takesNothing(Instruction instruction) {
    return switch (instruction) {
      case ConstantInstruction _, NewObjectInstruction _ -> true;
      case InvokeInstruction it ->
          it.opcode() == Opcode.INVOKESTATIC && it.typeSymbol().parameterCount() == 0;
      default -> instruction.opcode() == Opcode.GETSTATIC;
    };
  }

  private static Object meaningOf(Instruction instruction) {
    return switch (instruction) {
      case ConstantInstruction it -> List.of(it.constantValue());
      case NewObjectInstruction it -> it.className().asSymbol();
      case FieldInstruction it -> List.of(it.owner().asSymbol(), it.name().stringValue());
      case InvokeInstruction it ->
          List.of(it.owner().asSymbol(), it.name().stringValue(), it.typeSymbol());
      case InvokeDynamicInstruction it -> it.bootstrapArgs();
      default -> instruction.opcode();
    };
  }

  private Stream<Executable> targetsOf(Instruction instruction) {
    return switch (instruction) {
      case InvokeInstruction it ->
          targetsOf(it.owner().asSymbol(), it.name().stringValue(), it.typeSymbol());
      case InvokeDynamicInstruction it ->
          it.bootstrapArgs().stream()
              .flatMap(
                  argument ->
                      argument instanceof DirectMethodHandleDesc lambda
                              && lambda.lookupDescriptor().startsWith("(")
                          ? targetsOf(
                              lambda.owner(),
                              lambda.methodName(),
                              MethodTypeDesc.ofDescriptor(lambda.lookupDescriptor()))
                          : Stream.empty());
      default -> Stream.empty();
    };
  }

  /** A method of the class itself may be inherited or overridden, so all of its name count. */
  private Stream<Executable> targetsOf(ClassDesc owner, String name, MethodTypeDesc signature) {
    Stream<Class<?>> classes = Stream.empty();
    if (isOwn(owner)) {
      classes = lineage.stream().filter(it -> !name.equals("<init>") || is(it, owner));
    } else if (signature.parameterList().stream().anyMatch(this::isOwn)) {
      classes = ClassFiles.load(owner, lineage.getFirst().getClassLoader()).stream();
    }
    return classes
        .flatMap(ConstructorCode::codeOf)
        .filter(it -> name.equals(it instanceof Method ? it.getName() : "<init>"))
        .filter(it -> signature.descriptorString().equals(descriptorOf(it)));
  }

  private static Stream<Executable> codeOf(Class<?> owner) {
    try {
      return Stream.concat(
          Stream.of(owner.getDeclaredConstructors()), Stream.of(owner.getDeclaredMethods()));
    } catch (LinkageError _) {
      // A helper may mention an optional library that the application lacks.
      return Stream.empty();
    }
  }

  private static String descriptorOf(Executable code) {
    Class<?> result = code instanceof Method method ? method.getReturnType() : void.class;
    return MethodType.methodType(result, code.getParameterTypes()).descriptorString();
  }

  private boolean isOwn(ClassDesc described) {
    return lineage.stream().anyMatch(it -> is(it, described));
  }

  private static boolean is(Class<?> type, ClassDesc described) {
    return type.descriptorString().equals(described.descriptorString());
  }
}
