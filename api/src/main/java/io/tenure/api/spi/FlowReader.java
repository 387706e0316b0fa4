package io.tenure.api.spi;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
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
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads one method for {@link Initializers}, from top to bottom, and links each {@link Flow} to
 * those that it is made of. As in the JVM, a long or a double takes two slots.
 */
final class FlowReader {
  /** Whether the code between these positions runs, and how often, depends on the condition. */
  private record Branch(int from, int to, Flow condition) {}

  private final Initializers object;
  private final List<CodeElement> code;
  private final List<Flow> arguments;
  private final Map<Label, Integer> positions = new HashMap<>();
  private final Map<Label, List<Flow>> stacksAtLabels = new HashMap<>();
  private final List<Branch> branches = new ArrayList<>();
  private final List<Branch> loops = new ArrayList<>();

  /** The ranges of {@code try} blocks, whose conditions depend on all that is used in them. */
  private final List<Branch> attempts = new ArrayList<>();

  /** The slots that are assigned to. Any other keeps its argument. */
  private final Map<Integer, Flow> variables = new HashMap<>();

  private final Flow result = new Flow(/* isMutable= */ true);

  /** Null after an instruction that never goes on to the next. */
  private List<Flow> stack = new ArrayList<>();

  private int position;

  /**
   * @param arguments what each slot holds at first
   * @param condition decides whether the method is called
   */
  FlowReader(Initializers object, CodeModel method, List<Flow> arguments, Flow condition) {
    this.object = object;
    this.code = method.elementList();
    this.arguments = arguments;
    branches.add(new Branch(0, code.size(), condition));
    for (int at = 0; at < code.size(); at++) {
      switch (code.get(at)) {
        case LabelTarget target -> positions.put(target.label(), at);
        case StoreInstruction store -> declare(store.slot());
        case IncrementInstruction increment -> declare(increment.slot());
        case BranchInstruction jump when positions.containsKey(jump.target()) ->
            loops.add(new Branch(positions.get(jump.target()), at, newScalar()));
        default -> {}
      }
    }
    branches.addAll(loops);
    method.exceptionHandlers().forEach(this::declare);
  }

  /** Returns the method's result. */
  Flow read() {
    for (; position < code.size(); position++) {
      if (code.get(position) instanceof LabelTarget target) {
        stack = merged(stack, stacksAtLabels.get(target.label()));
      } else if (stack != null) {
        step(code.get(position));
      }
    }
    return result;
  }

  private void declare(int slot) {
    Flow variable = variables.computeIfAbsent(slot, _ -> new Flow(/* isMutable= */ true));
    if (slot < arguments.size()) {
      variable.madeOf(List.of(arguments.get(slot)));
    }
  }

  private void declare(ExceptionCatch handler) {
    Flow thrown = newScalar();
    int start = positions.get(handler.tryStart());
    attempts.add(new Branch(start, positions.get(handler.tryEnd()), thrown));
    branches.add(new Branch(start, code.size(), thrown));
    stacksAtLabels.put(handler.handler(), List.of(thrown));
  }

  private void step(CodeElement element) {
    switch (element) {
      case LoadInstruction load -> push(load.typeKind(), valueOf(load));
      case StoreInstruction store ->
          variables.get(store.slot()).madeOf(List.of(mix(pop(store.typeKind().slotSize()))));
      case IncrementInstruction increment -> variables.get(increment.slot()).dependOn(conditions());
      case ConstantInstruction constant ->
          push(constant.typeKind(), ClassFiles.isZero(constant) ? object.zero : newScalar());
      case FieldInstruction use -> access(use);
      case InvokeInstruction call -> invoke(call);
      case InvokeDynamicInstruction call ->
          compute(pop(slotsOf(call.typeSymbol())), call.typeSymbol().returnType());
      case OperatorInstruction operator -> operate(operator);
      case ConvertInstruction convert -> compute(convert.fromType().slotSize(), convert.toType());
      case TypeCheckInstruction check when check.opcode() == Opcode.INSTANCEOF ->
          compute(1, TypeKind.INT);
      case NewObjectInstruction _ -> compute(0, TypeKind.REFERENCE);
      case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ ->
          compute(1, TypeKind.REFERENCE);
      case NewMultiArrayInstruction array -> compute(array.dimensions(), TypeKind.REFERENCE);
      case ArrayLoadInstruction load -> compute(2, load.typeKind());
      case ArrayStoreInstruction store -> compute(2 + store.typeKind().slotSize(), TypeKind.VOID);
      case MonitorInstruction _ -> pop(1);
      case StackInstruction shuffle -> shuffle(shuffle.opcode());
      case BranchInstruction jump -> branch(jump);
      case TableSwitchInstruction choice -> choose(choice.defaultTarget(), choice.cases());
      case LookupSwitchInstruction choice -> choose(choice.defaultTarget(), choice.cases());
      case ReturnInstruction exit -> {
        result.madeOf(List.of(mix(pop(exit.typeKind().slotSize()))));
        branches.add(new Branch(position, code.size(), scalarOf(List.of())));
        stack = null;
      }
      case ThrowInstruction _ -> {
        pop(1);
        stack = null;
      }
      default -> {}
    }
  }

  private Flow valueOf(LoadInstruction load) {
    Flow variable = variables.get(load.slot());
    if (variable == null) {
      return arguments.get(load.slot());
    }
    return load.typeKind() == TypeKind.REFERENCE ? variable : scalarOf(List.of(variable));
  }

  private void access(FieldInstruction use) {
    TypeKind kind = TypeKind.from(use.typeSymbol());
    switch (use.opcode()) {
      case GETSTATIC -> compute(List.of(), use.typeSymbol());
      case PUTSTATIC -> compute(kind.slotSize(), TypeKind.VOID);
      case GETFIELD -> push(kind, object.read(pop(1).getFirst(), use));
      default -> {
        List<Flow> operands = pop(1 + kind.slotSize());
        // Any other owner may be the new object too, by way of a variable.
        Flow value = operands.getFirst().equals(object.self) ? operands.getLast() : mix(operands);
        object.fieldOf(use).ifPresent(field -> object.assign(field, value, conditions()));
      }
    }
  }

  private void invoke(InvokeInstruction call) {
    boolean isStatic = call.opcode() == Opcode.INVOKESTATIC;
    List<Flow> given = pop(slotsOf(call.typeSymbol()) + (isStatic ? 0 : 1));
    ClassDesc type = call.typeSymbol().returnType();
    boolean isOwn = !isStatic && given.getFirst().equals(object.self);
    Optional<CodeModel> callee = isOwn ? object.codeOf(call) : Optional.empty();
    if (callee.isPresent()) {
      var reader = new FlowReader(object, callee.get(), given, scalarOf(List.of()));
      push(TypeKind.from(type), reader.read());
    } else if (call.owner().asInternalName().equals("java/util/Objects")
        && call.name().equalsString("requireNonNull")) {
      push(TypeKind.REFERENCE, given.getFirst());
    } else if (!isOwn || !call.name().equalsString("<init>")) {
      // That leaves out the constructor of the JDK's superclass, which sets no field.
      compute(given, type);
    }
  }

  private void operate(OperatorInstruction operator) {
    TypeKind kind = operator.typeKind();
    switch (operator.opcode()) {
      case ARRAYLENGTH, INEG, LNEG, FNEG, DNEG -> compute(kind.slotSize(), kind);
      case LSHL, LSHR, LUSHR -> compute(3, kind);
      case LCMP, DCMPL, DCMPG -> compute(4, TypeKind.INT);
      default -> compute(2 * kind.slotSize(), kind);
    }
  }

  private void shuffle(Opcode opcode) {
    switch (opcode) {
      case POP -> pop(1);
      case POP2 -> pop(2);
      case DUP -> duplicate(1, 0);
      case DUP_X1 -> duplicate(1, 1);
      case DUP_X2 -> duplicate(1, 2);
      case DUP2 -> duplicate(2, 0);
      case DUP2_X1 -> duplicate(2, 1);
      case DUP2_X2 -> duplicate(2, 2);
      default -> Collections.swap(stack, stack.size() - 1, stack.size() - 2);
    }
  }

  private void duplicate(int slots, int skipped) {
    int start = stack.size() - slots;
    stack.addAll(start - skipped, List.copyOf(stack.subList(start, stack.size())));
  }

  private void branch(BranchInstruction jump) {
    int operands =
        switch (jump.opcode()) {
          case GOTO, GOTO_W -> 0;
          case IFEQ, IFNE, IFLT, IFGE, IFGT, IFLE, IFNULL, IFNONNULL -> 1;
          default -> 2;
        };
    jumpTo(jump.target(), scalarOf(pop(operands)));
    stack = operands == 0 ? null : stack;
  }

  private void choose(Label otherwise, List<SwitchCase> cases) {
    Flow condition = scalarOf(pop(1));
    Stream.concat(Stream.of(otherwise), cases.stream().map(SwitchCase::target))
        .forEach(target -> jumpTo(target, condition));
    stack = null;
  }

  private void jumpTo(Label target, Flow condition) {
    int to = positions.get(target);
    // A jump that repeats or leaves a loop decides how often all of that loop runs.
    loops.stream()
        .filter(loop -> isWithin(loop) && (to <= loop.from() || to > loop.to()))
        .forEach(loop -> loop.condition().dependOn(List.of(condition)));
    branches.add(new Branch(position, to, condition));
    stacksAtLabels.put(target, merged(stack, stacksAtLabels.get(target)));
  }

  /** A new stack that stands for both. Either may be null. */
  private List<Flow> merged(List<Flow> one, List<Flow> other) {
    if (one == null && other == null) {
      return null;
    }
    List<Flow> both = new ArrayList<>(one == null ? other : one);
    for (int i = 0; other != null && i < both.size(); i++) {
      if (!both.get(i).equals(other.get(i))) {
        both.set(i, mix(List.of(both.get(i), other.get(i))));
      }
    }
    return both;
  }

  private void compute(int slots, TypeKind kind) {
    compute(pop(slots), kind.upperBound());
  }

  private void compute(List<Flow> operands, ClassDesc type) {
    Flow value = Flow.ofType(type).madeOf(operands);
    value.dependOn(conditions());
    push(TypeKind.from(type), value);
  }

  private Flow mix(List<Flow> operands) {
    Flow value = new Flow(/* isMutable= */ true).madeOf(operands);
    value.dependOn(conditions());
    return value;
  }

  /** A value that only looks at the operands, and so changes none of them. */
  private Flow scalarOf(List<Flow> operands) {
    Flow condition = newScalar();
    condition.dependOn(operands);
    condition.dependOn(conditions());
    return condition;
  }

  private static Flow newScalar() {
    return new Flow(/* isMutable= */ false);
  }

  private List<Flow> conditions() {
    return branches.stream().filter(this::isWithin).map(Branch::condition).toList();
  }

  private boolean isWithin(Branch branch) {
    return branch.from() <= position && position <= branch.to();
  }

  private void push(TypeKind kind, Flow value) {
    stack.addAll(Collections.nCopies(kind.slotSize(), value));
  }

  private List<Flow> pop(int slots) {
    List<Flow> top = stack.subList(stack.size() - slots, stack.size());
    List<Flow> popped = List.copyOf(top);
    top.clear();
    attempts.stream().filter(this::isWithin).forEach(it -> it.condition().dependOn(popped));
    return popped;
  }

  private static int slotsOf(MethodTypeDesc method) {
    return method.parameterList().stream().mapToInt(it -> TypeKind.from(it).slotSize()).sum();
  }
}
