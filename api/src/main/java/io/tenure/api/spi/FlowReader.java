package io.tenure.api.spi;

import io.tenure.api.spi.Initializers.Callee;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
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
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Reads one method for {@link Initializers}, from top to bottom, and links each {@link Flow} to
 * those that it is made of. As in the JVM, a long or a double takes two slots.
 */
final class FlowReader {
  /** Whether the code between these positions runs, and how often, depends on the condition. */
  private record Branch(int from, int to, Flow condition) {}

  private final Initializers object;
  private final Class<?> author;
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

  private final List<Flow> results = new ArrayList<>();

  /** What decides which of the results is returned. */
  private final List<Flow> choices = new ArrayList<>();

  /** Null after an instruction that never goes on to the next. */
  private List<Flow> stack = new ArrayList<>();

  private int position;

  /** Where the stack was last empty. */
  private int startOfStatement;

  /**
   * @param arguments what each slot holds at first
   * @param conditions decide whether the method is called
   */
  FlowReader(Initializers object, Callee callee, List<Flow> arguments, List<Flow> conditions) {
    CodeModel method = callee.method().code().orElseThrow();
    this.object = object;
    this.author = callee.author();
    this.code = method.elementList();
    this.arguments = arguments;
    if (!conditions.isEmpty()) {
      branches.add(new Branch(0, code.size(), scalarOf(conditions)));
    }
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
        startOfStatement = stack.isEmpty() ? position : startOfStatement;
        step(code.get(position));
      }
    }
    if (Set.copyOf(results).size() == 1) {
      return results.getFirst();
    }
    Flow result = new Flow(/* isMutable= */ true).madeOf(results);
    result.dependOn(choices);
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
          push(
              constant.typeKind(),
              ClassFiles.isZero(constant)
                  ? object.zero
                  : Flow.of(new Expression(author, constant.constantValue(), List.of())));
      case FieldInstruction use -> access(use);
      case InvokeInstruction call -> invoke(call);
      case InvokeDynamicInstruction call -> link(call);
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
        results.addAll(pop(exit.typeKind().slotSize()));
        choices.addAll(conditions());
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
      case GETSTATIC ->
          callUnread(
              MethodHandleDesc.ofField(
                  Kind.STATIC_GETTER,
                  use.owner().asSymbol(),
                  use.name().stringValue(),
                  use.typeSymbol()),
              List.of());
      case PUTSTATIC -> compute(kind.slotSize(), TypeKind.VOID);
      case GETFIELD -> push(kind, object.read(pop(1).getFirst(), use));
      default -> {
        List<Flow> operands = pop(1 + kind.slotSize());
        // Any other owner may be the new object too, by way of a variable.
        Flow value = operands.getFirst().equals(object.self) ? operands.getLast() : mix(operands);
        object.assign(use, value, conditions(), statement());
      }
    }
  }

  /** The instructions of the current statement, as text. Null if it uses a variable. */
  private String statement() {
    List<CodeElement> instructions =
        code.subList(startOfStatement, position).stream()
            .filter(Instruction.class::isInstance)
            .toList();
    boolean usesVariable =
        instructions.stream()
            .anyMatch(
                it ->
                    it instanceof StoreInstruction
                        || (it instanceof LoadInstruction load
                            && !valueOf(load).equals(object.self)));
    return usesVariable ? null : instructions.toString();
  }

  private void invoke(InvokeInstruction call) {
    boolean isStatic = call.opcode() == Opcode.INVOKESTATIC;
    List<Flow> given = pop(slotsOf(call.typeSymbol()) + (isStatic ? 0 : 1));
    ClassDesc type = call.typeSymbol().returnType();
    if (call.owner().asSymbol().isArray()) {
      compute(given, type);
      return;
    }
    DirectMethodHandleDesc target = targetOf(call);
    String owner = call.owner().asInternalName();
    boolean isOwn = !isStatic && given.getFirst().equals(object.self);
    Callee callee =
        (isStatic ? object.helperOf(given, target) : object.calleeOf(given.getFirst(), target))
            .orElse(null);
    if (callee != null) {
      push(TypeKind.from(type), new FlowReader(object, callee, given, conditions()).read());
      object.returnedFrom(callee);
    } else if (owner.equals("java/util/Objects") && call.name().equalsString("requireNonNull")) {
      push(TypeKind.REFERENCE, given.getFirst());
    } else if (isOwn && Set.of("<init>", "getClass").contains(target.methodName())) {
      // These are the JDK's, and use no field.
      compute(List.of(), type);
    } else if (owner.startsWith("java/") && !call.isInterface() && !isReflective(owner)) {
      // The JDK's other classes may look at the new object, but assign to none of its fields.
      callUnread(
          target, given.stream().map(it -> it.equals(object.self) ? object.contents : it).toList());
    } else {
      callUnread(target, given);
    }
  }

  private static boolean isReflective(String owner) {
    return owner.startsWith("java/lang/reflect/")
        || owner.startsWith("java/lang/invoke/")
        || owner.endsWith("FieldUpdater");
  }

  private static DirectMethodHandleDesc targetOf(InvokeInstruction call) {
    boolean isInterface = call.isInterface();
    Kind kind =
        switch (call.opcode()) {
          case INVOKESTATIC -> isInterface ? Kind.INTERFACE_STATIC : Kind.STATIC;
          case INVOKESPECIAL ->
              call.name().equalsString("<init>") ? Kind.CONSTRUCTOR : Kind.SPECIAL;
          default -> isInterface ? Kind.INTERFACE_VIRTUAL : Kind.VIRTUAL;
        };
    return MethodHandleDesc.ofMethod(
        kind, call.owner().asSymbol(), call.name().stringValue(), call.typeSymbol());
  }

  private void callUnread(DirectMethodHandleDesc target, List<Flow> given) {
    boolean isConstructor = target.kind() == Kind.CONSTRUCTOR;
    MethodTypeDesc type = target.invocationType();
    Flow result = compute(given, isConstructor ? ConstantDescs.CD_void : type.returnType());
    List<Flow> operands = new ArrayList<>();
    int slot = isConstructor ? 1 : 0;
    for (ClassDesc parameter : type.parameterList()) {
      operands.add(given.get(slot));
      slot += TypeKind.from(parameter).slotSize();
    }
    Flow made = isConstructor ? given.getFirst() : result;
    made.comeFrom(new Expression(author, target, List.of()), operands);
  }

  /** A lambda that captures the new object is read as if whoever holds it called it here. */
  private void link(InvokeDynamicInstruction call) {
    List<Flow> captured = pop(slotsOf(call.typeSymbol()));
    Optional<Callee> body =
        captured.contains(object.self)
                && call.bootstrapMethod().owner().displayName().equals("LambdaMetafactory")
                && call.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc target
            ? object.calleeOf(object.self, target)
            : Optional.empty();
    Flow lambda =
        compute(
            captured.stream().filter(it -> body.isEmpty() || !it.equals(object.self)).toList(),
            call.typeSymbol().returnType());
    if (body.isPresent()) {
      List<Flow> slots = new ArrayList<>(captured);
      slots.addAll(Collections.nCopies(slotsOf(body.get().method().methodTypeSymbol()), lambda));
      lambda.madeOf(List.of(new FlowReader(object, body.get(), slots, List.of(lambda)).read()));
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

  private Flow compute(List<Flow> operands, ClassDesc type) {
    Flow value = Flow.ofType(type).madeOf(operands);
    value.dependOn(conditions());
    push(TypeKind.from(type), value);
    return value;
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
