package io.tenure.runtime.sandbox;

import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.ConstantPoolBuilder;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;

/**
 * The method references of one class that name a method which is told a size, as {@code
 * ByteBuffer::allocate} does. The JVM makes such a call from a class of its own, which is not
 * woven. So each is pointed at a new method that makes the call after the {@link AllocationChecks}.
 */
final class SizedReferences {
  /** The place of the referenced method among the arguments of the JDK's factory of lambdas. */
  private static final int TARGET = 1;

  private record Bridge(String name, MethodTypeDesc type, InvokeInstruction call) {}

  private final ClassModel owner;
  private final List<Bridge> bridges = new ArrayList<>();

  SizedReferences(ClassModel owner) {
    this.owner = owner;
  }

  /** Emits what stands in for the element, if it is such a reference, and says whether it is. */
  boolean emitStandIn(CodeBuilder code, CodeElement element) {
    // A serializable reference has another factory, and would not be recognised when it is read.
    if (!(element instanceof InvokeDynamicInstruction reference)
        || !reference.bootstrapMethod().methodName().equals("metafactory")
        || !(reference.bootstrapArgs().get(TARGET) instanceof DirectMethodHandleDesc target)) {
      return false;
    }
    InvokeInstruction call = callOf(target, code.constantPool());
    if (call == null || !AllocationChecks.isChecked(call)) {
      return false;
    }
    DynamicCallSiteDesc site = reference.invokedynamic().asSymbol();
    MethodTypeDesc type = target.invocationType();
    if (site.invocationType().parameterCount() > 0) {
      // The factory wants a bound receiver's own type here, and not one that it inherits from.
      type = type.changeParameterType(0, site.invocationType().parameterType(0));
    }
    var bridge = new Bridge("checked$" + bridges.size(), type, call);
    bridges.add(bridge);
    ConstantDesc[] arguments = site.bootstrapArgs();
    arguments[TARGET] =
        MethodHandleDesc.ofMethod(
            owner.flags().has(AccessFlag.INTERFACE) ? Kind.INTERFACE_STATIC : Kind.STATIC,
            owner.thisClass().asSymbol(),
            bridge.name,
            type);
    code.invokedynamic(site.withArgs(arguments));
    return true;
  }

  void addMethodsTo(ClassBuilder type) {
    for (Bridge bridge : bridges) {
      type.withMethodBody(
          bridge.name,
          bridge.type,
          ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC,
          code -> emitBody(code, bridge));
    }
  }

  private static void emitBody(CodeBuilder code, Bridge bridge) {
    if (bridge.call.opcode() == Opcode.INVOKESPECIAL) {
      code.new_(bridge.call.owner()).dup();
    }
    for (int i = 0; i < bridge.type.parameterCount(); i++) {
      code.loadLocal(TypeKind.from(bridge.type.parameterType(i)), code.parameterSlot(i));
    }
    AllocationChecks.emitBefore(code, bridge.call);
    if (!ProcessWideCalls.emitStandIn(code, bridge.call)) {
      code.with(bridge.call);
    }
    code.return_(TypeKind.from(bridge.type.returnType()));
  }

  /** Null for the kinds of method of which none is told a size. */
  private static InvokeInstruction callOf(DirectMethodHandleDesc target, ConstantPoolBuilder pool) {
    Opcode opcode =
        switch (target.kind()) {
          case STATIC -> Opcode.INVOKESTATIC;
          case VIRTUAL -> Opcode.INVOKEVIRTUAL;
          case CONSTRUCTOR -> Opcode.INVOKESPECIAL;
          default -> null;
        };
    MethodTypeDesc type =
        opcode == null ? null : MethodTypeDesc.ofDescriptor(target.lookupDescriptor());
    return type == null
        ? null
        : InvokeInstruction.of(
            opcode, pool.methodRefEntry(target.owner(), target.methodName(), type));
  }
}
