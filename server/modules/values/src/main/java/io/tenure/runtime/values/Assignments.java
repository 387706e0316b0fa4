package io.tenure.runtime.values;

import io.tenure.api.spi.ClassFiles;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The code from which a constructor makes each field: itself, in its class's methods and lambdas,
 * or in another class's methods that take an instance. It is only compared, and no value is ever
 * worked out from it.
 *
 * <p>A <em>source</em> stands for such code. It is the instructions of a statement, in which each
 * variable and each field is replaced by its own source.
 */
final class Assignments {
  private record Source(int number) {}

  private enum Token {
    THIS,
    ZERO,
    ARGUMENTS,
    MAYBE
  }

  private static final Set<ConstantDesc> ZEROS = Set.of(ConstantDescs.NULL, 0, 0L, 0f, 0d);

  /** Methods that call each other could otherwise take a time that doubles with their number. */
  private static final int MOST_CALLS = 1_000;

  private final Class<?> type;
  private final Map<List<Object>, Source> sources;
  private final Map<String, Source> fields = new HashMap<>();
  private final Set<Executable> entered = new HashSet<>();
  private int calls;

  private Assignments(Constructor<?> constructor, Map<List<Object>, Source> sources) {
    this.type = constructor.getDeclaringClass();
    this.sources = sources;
    var _ = new Call(constructor, sourceOf(List.of(Token.ARGUMENTS)), List.of()).read();
  }

  /** Whether both make the field by the same code, as for an initializer, and of no argument. */
  static boolean areAlike(Field field, Constructor<?> plain, Constructor<?> other) {
    Map<List<Object>, Source> sources = new HashMap<>();
    var one = new Assignments(plain, sources);
    var another = new Assignments(other, sources);
    return Math.max(one.calls, another.calls) <= MOST_CALLS
        && one.sourceOfField(field.getName()).equals(another.sourceOfField(field.getName()));
  }

  private Source sourceOf(List<Object> parts) {
    return sources.computeIfAbsent(List.copyOf(parts), _ -> new Source(sources.size()));
  }

  private Source sourceOfField(String name) {
    return fields.getOrDefault(name, sourceOf(List.of(Token.THIS, Token.ZERO)));
  }

  /** One call of a constructor, a method or a lambda. */
  private final class Call {
    private final Executable code;
    private final Source arguments;

    /** What decides whether it is made. Empty if it always is. */
    private final List<Object> condition;

    private final Statements statements = new Statements();
    private final List<Object> statement = new ArrayList<>();
    private final Map<Integer, Object> variables = new HashMap<>();

    /** Null unless the innermost statement has begun with this field, as "tags.add(tag)" does. */
    private String subject;

    Call(Executable code, Source arguments, List<Object> condition) {
      this.code = code;
      this.arguments = arguments;
      this.condition = condition;
      if (!Modifier.isStatic(code.getModifiers())) {
        variables.put(0, Token.THIS);
      }
    }

    /** Returns the source of its result. */
    Source read() {
      List<Object> all = new ArrayList<>();
      if (++calls <= MOST_CALLS && entered.add(code)) {
        for (CodeElement each : ClassFiles.elementsOf(code)) {
          if (each instanceof Instruction instruction) {
            add(instruction);
          }
          boolean ends = statements.endsWith(each);
          if (subject != null && statements.slots() == 0) {
            noteEndOfUse(each);
          }
          if (ends) {
            all.addAll(statement);
            statement.clear();
          }
        }
        entered.remove(code);
      }
      all.addAll(statement);
      return sourceOf(all);
    }

    /** A statement that has no use for its result is there to change something. */
    private void noteEndOfUse(CodeElement last) {
      if (last instanceof InvokeInstruction
          || last instanceof StackInstruction
          || last instanceof ArrayStoreInstruction
          || (last instanceof FieldInstruction it && it.opcode() == Opcode.PUTFIELD)) {
        fields.put(subject, sourceOf(List.of(condition, sourceOf(statement))));
      }
      subject = null;
    }

    private void add(Instruction instruction) {
      switch (instruction) {
        case ConstantInstruction it ->
            statement.add(ZEROS.contains(it.constantValue()) ? Token.ZERO : it.constantValue());
        case LoadInstruction it -> statement.add(variable(it.slot()));
        case StoreInstruction it -> variables.put(it.slot(), replacing(variable(it.slot())));
        case IncrementInstruction it -> {
          statement.addAll(List.of(variable(it.slot()), it.constant()));
          variables.put(it.slot(), replacing(variable(it.slot())));
        }
        case FieldInstruction it -> addField(it);
        case InvokeInstruction it -> addCall(it);
        case InvokeDynamicInstruction it -> it.bootstrapArgs().forEach(this::addLambdaOrText);
        default -> statement.add(instruction.opcode());
      }
    }

    private Object variable(int slot) {
      return variables.getOrDefault(slot, arguments);
    }

    /** What an assignment leaves that may be skipped depends on the earlier value too. */
    private Source replacing(Object earlier) {
      return condition.isEmpty() && !statements.maySkip()
          ? sourceOf(statement)
          : sourceOf(List.of(earlier, condition, sourceOf(statement)));
    }

    private void addField(FieldInstruction access) {
      String name = access.name().stringValue();
      boolean isOwn = isOwn(access.owner().asSymbol());
      if (isOwn && access.opcode() == Opcode.PUTFIELD) {
        fields.put(name, replacing(sourceOfField(name)));
      } else if (isOwn && access.opcode() == Opcode.GETFIELD) {
        statement.add(sourceOfField(name));
        ClassDesc held = access.typeSymbol();
        if (statements.slots() == 1
            && !held.isPrimitive()
            && !held.equals(ConstantDescs.CD_String)) {
          subject = subject != null ? subject : name;
        }
      } else {
        statement.addAll(List.of(access.owner().asSymbol(), name));
      }
    }

    private void addCall(InvokeInstruction call) {
      ClassDesc owner = call.owner().asSymbol();
      String name = call.name().stringValue();
      statement.add(
          targetOf(owner, name, call.type().stringValue(), call.opcode() == Opcode.INVOKESPECIAL)
              .<Object>map(it -> follow(it, statements.maySkip()))
              .orElse(List.of(owner, name)));
    }

    /** Each constructor may have its own copy of an initializer's lambda, under another name. */
    private void addLambdaOrText(ConstantDesc constant) {
      Optional<Executable> lambda =
          constant instanceof DirectMethodHandleDesc it
              ? targetOf(it.owner(), it.methodName(), it.lookupDescriptor(), /* isExact= */ false)
              : Optional.empty();
      statement.add(lambda.<Object>map(it -> follow(it, /* maySkip= */ true)).orElse(constant));
    }

    private Source follow(Executable target, boolean maySkip) {
      Source passed = sourceOf(statement);
      return new Call(target, passed, maySkip ? List.of(Token.MAYBE, condition, passed) : condition)
          .read();
    }
  }

  /** Empty unless it is code of the class or of its superclasses, or takes an instance. */
  private Optional<Executable> targetOf(
      ClassDesc owner, String name, String descriptor, boolean isExact) {
    Stream<Class<?>> classes = lineage();
    if (!isOwn(owner)) {
      boolean takesOne =
          MethodTypeDesc.ofDescriptor(descriptor).parameterList().stream().anyMatch(this::isOwn);
      classes = takesOne ? ClassFiles.load(owner, type.getClassLoader()).stream() : Stream.empty();
    }
    // A subclass may have lambdas of the same names.
    boolean isOwners = isExact || name.contains("lambda$");
    return classes
        .dropWhile(it -> isOwners && !is(it, owner))
        .filter(it -> !ClassFiles.isOfJdk(it))
        .flatMap(Assignments::codeOf)
        .filter(it -> name.equals(it instanceof Method ? it.getName() : "<init>"))
        .filter(it -> descriptor.equals(descriptorOf(it)))
        .findFirst();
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

  private boolean isOwn(ClassDesc owner) {
    return lineage().anyMatch(it -> !ClassFiles.isOfJdk(it) && is(it, owner));
  }

  private Stream<Class<?>> lineage() {
    return Stream.iterate(type, it -> it != null, Class::getSuperclass);
  }

  private static boolean is(Class<?> type, ClassDesc described) {
    return type.descriptorString().equals(described.descriptorString());
  }
}
