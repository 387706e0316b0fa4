package io.tenure.runtime.values;

import io.tenure.api.spi.ClassFiles;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The code by which a constructor assigns one field, itself or through its class's methods. It is
 * only compared, and no value is ever worked out from it.
 */
final class Assignments {
  private final Field field;
  private final Class<?> type;
  private final Set<Executable> entered = new HashSet<>();

  /** For each, the instructions since the assignment of any field, or since another constructor. */
  private final List<List<String>> found = new ArrayList<>();

  private final List<Instruction> pending = new ArrayList<>();
  private boolean usesVariable;

  private Assignments(Field field, Constructor<?> constructor) {
    this.field = field;
    this.type = constructor.getDeclaringClass();
    read(constructor);
  }

  /** Whether both run the same code for the field, as for an initializer, and pass it nothing. */
  static boolean areAlike(Field field, Constructor<?> plain, Constructor<?> other) {
    var ofOther = new Assignments(field, other);
    return !ofOther.usesVariable && ofOther.found.equals(new Assignments(field, plain).found);
  }

  private void read(Executable code) {
    if (!entered.add(code)) {
      return;
    }
    for (Instruction each : ClassFiles.instructionsOf(code)) {
      if (each instanceof FieldInstruction put && put.opcode() == Opcode.PUTFIELD) {
        if (put.name().equalsString(field.getName()) && isOwn(put.owner().asInternalName())) {
          found.add(pending.stream().map(Assignments::textOf).toList());
          usesVariable |=
              pending.stream().anyMatch(it -> it instanceof LoadInstruction v && v.slot() > 0);
        }
        pending.clear();
      } else if (each instanceof InvokeInstruction call && isOwn(call.owner().asInternalName())) {
        follow(call);
      } else {
        pending.add(each);
      }
    }
  }

  private void follow(InvokeInstruction call) {
    boolean isConstructor = call.name().equalsString("<init>");
    pending.add(call);
    if (isConstructor) {
      // What the call has passed shows in the parameters that the other constructor loads.
      pending.clear();
    }
    targetOf(call).ifPresent(this::read);
    if (isConstructor) {
      pending.clear();
    }
  }

  private Optional<Executable> targetOf(InvokeInstruction call) {
    return lineage()
        .filter(it -> !ClassFiles.isOfJdk(it))
        .dropWhile(
            it ->
                call.opcode() == Opcode.INVOKESPECIAL
                    && !call.owner().asInternalName().equals(internalNameOf(it)))
        .<Executable>flatMap(
            it ->
                Stream.concat(
                    Stream.of(it.getDeclaredConstructors()), Stream.of(it.getDeclaredMethods())))
        .filter(it -> call.name().equalsString(it instanceof Method ? it.getName() : "<init>"))
        .filter(it -> call.type().equalsString(descriptorOf(it)))
        .findFirst();
  }

  private static String descriptorOf(Executable code) {
    Class<?> result = code instanceof Method method ? method.getReturnType() : void.class;
    return MethodType.methodType(result, code.getParameterTypes()).descriptorString();
  }

  private static String textOf(Instruction instruction) {
    return switch (instruction) {
      case ConstantInstruction constant -> String.valueOf(constant.constantValue());
      case FieldInstruction read -> read.owner().asInternalName() + "." + read.name();
      case InvokeInstruction call -> call.owner().asInternalName() + "." + call.name();
      default -> instruction.opcode().name();
    };
  }

  private boolean isOwn(String owner) {
    return lineage().map(Assignments::internalNameOf).anyMatch(owner::equals);
  }

  private Stream<Class<?>> lineage() {
    return Stream.iterate(type, it -> it != null, Class::getSuperclass);
  }

  private static String internalNameOf(Class<?> type) {
    return type.getName().replace('.', '/');
  }
}
