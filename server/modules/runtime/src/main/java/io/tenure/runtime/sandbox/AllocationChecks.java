package io.tenure.runtime.sandbox;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Shows {@link StopCheck} the size of an array before it is made, since making it cannot be
 * stopped. That covers the code's own arrays, and the JDK's methods that are simply told a size,
 * also where reflection calls them. Each check leaves the stack and the locals as they were. The
 * notices of {@link ProcessWideCalls} are placed in the same way.
 */
final class AllocationChecks {
  private static final ClassDesc STOP_CHECK = ClassDesc.of(StopCheck.class.getName());
  private static final ClassDesc CD_INTS = CD_int.arrayType();

  private static final MethodTypeDesc CHECK_INVOKE =
      MethodTypeDesc.ofDescriptor(
          "(Ljava/lang/reflect/Method;Ljava/lang/Object;[Ljava/lang/Object;)V");
  private static final MethodTypeDesc CHECK_CONSTRUCT =
      MethodTypeDesc.ofDescriptor("(Ljava/lang/reflect/Constructor;[Ljava/lang/Object;)V");

  private AllocationChecks() {}

  /** Emits whatever check has to come before the element. */
  static void emitBefore(CodeBuilder code, CodeElement element) {
    switch (element) {
      case NewPrimitiveArrayInstruction array ->
          checkLength(code, "checkArray", bytesOf(array.typeKind()));
      case NewReferenceArrayInstruction _ ->
          checkLength(code, "checkArray", bytesOf(TypeKind.REFERENCE));
      case NewMultiArrayInstruction array -> checkLengths(code, array);
      case InvokeInstruction call -> checkOf(call).ifPresent(check -> check.accept(code));
      default -> {}
    }
  }

  static boolean isChecked(InvokeInstruction call) {
    return checkOf(call).isPresent();
  }

  private static Optional<Consumer<CodeBuilder>> checkOf(InvokeInstruction call) {
    String method = call.owner().asInternalName() + "." + call.name().stringValue();
    if (!method.startsWith("java/")) {
      return Optional.empty();
    }
    MethodTypeDesc type = call.typeSymbol();
    if (method.equals("java/lang/reflect/Array.newInstance")) {
      return checkOfBoth("checkNewInstance", type.changeReturnType(CD_void));
    } else if (method.equals("java/lang/reflect/Constructor.newInstance")) {
      return checkOfBoth("checkConstruct", CHECK_CONSTRUCT);
    } else if (method.equals("java/lang/reflect/Method.invoke")) {
      return Optional.of(
          code -> copyThreeOperands(code).invokestatic(STOP_CHECK, "checkInvoke", CHECK_INVOKE));
    } else if (method.equals("java/lang/String.repeat")) {
      return checkOfBoth("checkRepeat", MethodTypeDesc.of(CD_void, CD_String, CD_int));
    } else if (method.equals("java/util/Arrays.copyOf") && type.parameterCount() == 2) {
      return checkOfCapacity(bytesOf(TypeKind.from(type.returnType().componentType())));
    } else if (type.parameterCount() == 1 && type.parameterType(0).equals(CD_int)) {
      return SizedMethods.elementBytesOf(method).flatMap(AllocationChecks::checkOfCapacity);
    }
    return ProcessWideCalls.noticeOf(method);
  }

  /** The check is shown both of the call's operands. */
  private static Optional<Consumer<CodeBuilder>> checkOfBoth(String check, MethodTypeDesc type) {
    return Optional.of(code -> code.dup2().invokestatic(STOP_CHECK, check, type));
  }

  /** From {@code a b c} to {@code a b c a b c}, for which there is no one instruction. */
  private static CodeBuilder copyThreeOperands(CodeBuilder code) {
    return code.dup2_x1().pop2().dup_x2().dup_x2().pop().dup2_x1();
  }

  private static Optional<Consumer<CodeBuilder>> checkOfCapacity(int elementBytes) {
    return Optional.of(code -> checkLength(code, "checkCapacity", elementBytes));
  }

  private static void checkLength(CodeBuilder code, String check, int elementBytes) {
    code.loadConstant(elementBytes)
        .invokestatic(STOP_CHECK, check, MethodTypeDesc.of(CD_int, CD_int, CD_int));
  }

  /** Moves the lengths from the stack into an array, has that checked, and moves them back. */
  private static void checkLengths(CodeBuilder code, NewMultiArrayInstruction array) {
    int dimensions = array.dimensions();
    ClassDesc element = array.arrayType().asSymbol();
    code.loadConstant(dimensions).newarray(TypeKind.INT);
    for (int i = dimensions - 1; i >= 0; i--) {
      code.dup_x1().swap().loadConstant(i).swap().iastore();
      element = element.componentType();
    }
    code.dup()
        .loadConstant(bytesOf(TypeKind.from(element)))
        .invokestatic(STOP_CHECK, "checkArrays", MethodTypeDesc.of(CD_void, CD_INTS, CD_int));
    for (int i = 0; i < dimensions; i++) {
      code.dup().loadConstant(i).iaload().swap();
    }
    code.pop();
  }

  static int bytesOf(TypeKind element) {
    return switch (element) {
      case BOOLEAN, BYTE -> 1;
      case CHAR, SHORT -> 2;
      case INT, FLOAT -> 4;
      default -> 8;
    };
  }
}
