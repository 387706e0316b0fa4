package io.tenure.runtime.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Map;

/** Sends calls that would end the process, or load native code that could, to {@link StopCheck}. */
final class ForbiddenCalls {
  private static final ClassDesc STOP_CHECK = ClassDesc.of(StopCheck.class.getName());
  private static final ClassDesc SYSTEM = ClassDesc.of(System.class.getName());
  private static final ClassDesc RUNTIME = ClassDesc.of(Runtime.class.getName());

  /** From the methods of System and Runtime to those that stand in for them. */
  private static final Map<String, String> STAND_INS =
      Map.of("exit", "exit", "halt", "exit", "load", "load", "loadLibrary", "load");

  private ForbiddenCalls() {}

  /** Emits the element, or what stands in for it. */
  static void emit(CodeBuilder code, CodeElement element) {
    switch (element) {
      case InvokeInstruction call
          when isForbidden(call.owner().asSymbol(), call.name().stringValue()) -> {
        MethodTypeDesc type = call.typeSymbol();
        code.invokestatic(
            STOP_CHECK,
            STAND_INS.get(call.name().stringValue()),
            call.owner().asSymbol().equals(SYSTEM) ? type : type.insertParameterTypes(0, RUNTIME));
      }
      case InvokeDynamicInstruction call
          when call.bootstrapArgs().stream().anyMatch(ForbiddenCalls::isForbidden) ->
          code.invokedynamic(withStandIns(call));
      default -> code.with(element);
    }
  }

  private static boolean isForbidden(ClassDesc owner, String method) {
    return (owner.equals(SYSTEM) || owner.equals(RUNTIME)) && STAND_INS.containsKey(method);
  }

  /** Whether this is a method reference like {@code System::exit}. */
  private static boolean isForbidden(ConstantDesc constant) {
    return constant instanceof DirectMethodHandleDesc handle
        && isForbidden(handle.owner(), handle.methodName());
  }

  private static DynamicCallSiteDesc withStandIns(InvokeDynamicInstruction call) {
    return call.invokedynamic()
        .asSymbol()
        .withArgs(
            call.bootstrapArgs().stream()
                .map(ForbiddenCalls::standIn)
                .toArray(ConstantDesc[]::new));
  }

  private static ConstantDesc standIn(ConstantDesc constant) {
    return constant instanceof DirectMethodHandleDesc handle && isForbidden(handle)
        ? MethodHandleDesc.ofMethod(
            DirectMethodHandleDesc.Kind.STATIC,
            STOP_CHECK,
            STAND_INS.get(handle.methodName()),
            handle.invocationType())
        : constant;
  }
}
