package io.tenure.runtime.values;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds where a method's outermost statements end: where the operand stack is empty, and no jump
 * leads further. After an early return, all the rest is one statement.
 */
final class Statements {
  private final List<ExceptionCatch> handlers = new ArrayList<>();
  private final Set<Label> passed = new HashSet<>();

  /** The targets of jumps that lie ahead, with the slots that the stack has there. */
  private final Map<Label, Integer> ahead = new HashMap<>();

  private int slots;
  private boolean hasReturned;

  /** Those that are in use on the operand stack. */
  int slots() {
    return slots;
  }

  /** Whether the method can return without running its next instruction. */
  boolean maySkip() {
    return hasReturned || !ahead.isEmpty();
  }

  /** Takes the method's next element, and returns whether a statement ends with it. */
  boolean endsWith(CodeElement element) {
    slots += element instanceof Instruction instruction ? growthBy(instruction) : 0;
    switch (element) {
      case ExceptionCatch it -> handlers.add(it);
      case LabelTarget it -> pass(it.label());
      case BranchInstruction it -> jumpTo(it.target(), slots);
      case TableSwitchInstruction it -> jumpTo(it.defaultTarget(), it.cases());
      case LookupSwitchInstruction it -> jumpTo(it.defaultTarget(), it.cases());
      case ReturnInstruction _ -> hasReturned = true;
      default -> {}
    }
    return slots == 0 && !maySkip();
  }

  private void pass(Label label) {
    passed.add(label);
    slots = ahead.getOrDefault(label, slots);
    ahead.remove(label);
    handlers.stream()
        .filter(it -> it.tryStart().equals(label))
        .forEach(it -> jumpTo(it.handler(), 1));
  }

  private void jumpTo(Label otherwise, List<SwitchCase> cases) {
    jumpTo(otherwise, slots);
    cases.forEach(it -> jumpTo(it.target(), slots));
  }

  private void jumpTo(Label target, int slotsThere) {
    if (!passed.contains(target)) {
      ahead.put(target, slotsThere);
    }
  }

  private static int growthBy(Instruction instruction) {
    return switch (instruction) {
      case ConstantInstruction it -> it.typeKind().slotSize();
      case LoadInstruction it -> it.typeKind().slotSize();
      case StoreInstruction it -> -it.typeKind().slotSize();
      case ArrayLoadInstruction it -> it.typeKind().slotSize() - 2;
      case ArrayStoreInstruction it -> -it.typeKind().slotSize() - 2;
      case ConvertInstruction it -> it.toType().slotSize() - it.fromType().slotSize();
      case NewMultiArrayInstruction it -> 1 - it.dimensions();
      case InvokeDynamicInstruction it -> growthBy(it.typeSymbol());
      case InvokeInstruction it ->
          growthBy(it.typeSymbol()) - (it.opcode() == Opcode.INVOKESTATIC ? 0 : 1);
      case FieldInstruction it ->
          switch (it.opcode()) {
            case GETSTATIC -> slotsOf(it.typeSymbol());
            case PUTSTATIC -> -slotsOf(it.typeSymbol());
            case GETFIELD -> slotsOf(it.typeSymbol()) - 1;
            default -> -slotsOf(it.typeSymbol()) - 1;
          };
      case OperatorInstruction it ->
          switch (it.opcode()) {
            case INEG, LNEG, FNEG, DNEG, ARRAYLENGTH -> 0;
            case LSHL, LSHR, LUSHR -> -1;
            case LCMP, DCMPL, DCMPG -> -3;
            default -> -it.typeKind().slotSize();
          };
      case BranchInstruction it ->
          switch (it.opcode()) {
            case GOTO, GOTO_W -> 0;
            case IFEQ, IFNE, IFLT, IFGE, IFGT, IFLE, IFNULL, IFNONNULL -> -1;
            default -> -2;
          };
      default ->
          switch (instruction.opcode()) {
            case DUP2, DUP2_X1, DUP2_X2 -> 2;
            case NEW, DUP, DUP_X1, DUP_X2 -> 1;
            case POP, MONITORENTER, MONITOREXIT, TABLESWITCH, LOOKUPSWITCH -> -1;
            case POP2 -> -2;
            default -> 0;
          };
    };
  }

  private static int growthBy(MethodTypeDesc call) {
    return slotsOf(call.returnType())
        - call.parameterList().stream().mapToInt(Statements::slotsOf).sum();
  }

  private static int slotsOf(ClassDesc type) {
    return TypeKind.from(type).slotSize();
  }
}
