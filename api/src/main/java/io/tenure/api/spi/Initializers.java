package io.tenure.api.spi;

import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.util.ClassUtil;

/**
 * Tells which parameters of a constructor each field's first value may depend on. It reads the
 * constructor, and the constructors and methods that this calls on the new object. Any other code
 * is assumed to mix all that it is given. None of the class's code is run.
 */
public final class Initializers {
  /** Further calls, such as those of a recursion, count as calls of unknown code. */
  private static final int MOST_CALLS = 200;

  /** The new object. */
  final Flow self = new Flow(/* isMutable= */ true);

  /** Stands for each literal null, zero and false. */
  final Flow zero = new Flow(/* isMutable= */ false);

  private final List<Class<?>> lineage;
  private final List<String> names;
  private final List<Flow> parameters;
  private final Map<Field, Flow> fields = new HashMap<>();
  private final Map<Field, Set<Flow>> assigned = new HashMap<>();
  private final Map<Class<?>, List<MethodModel>> methods = new HashMap<>();

  /** The values that were read from a builder or another instance, with their fields' names. */
  private final Map<Flow, String> copies = new HashMap<>();

  private int calls;

  public Initializers(Constructor<?> constructor) {
    lineage =
        Stream.<Class<?>>iterate(
                constructor.getDeclaringClass(),
                each -> !ClassUtil.isJDKClass(each),
                Class::getSuperclass)
            .toList();
    names = ClassFiles.parameterNames(constructor);
    parameters = Arrays.stream(constructor.getParameterTypes()).map(Initializers::flowOf).toList();
    lineage.stream()
        .flatMap(each -> Arrays.stream(each.getDeclaredFields()))
        .forEach(field -> fields.put(field, flowOf(field.getType())));
    List<Flow> slots = new ArrayList<>(List.of(self));
    List<Integer> starts = ClassFiles.parameterSlots(constructor);
    for (int i = 0; i < starts.size(); i++) {
      while (slots.size() <= starts.get(i)) {
        slots.add(parameters.get(i));
      }
    }
    Flow always = new Flow(/* isMutable= */ false);
    ClassFiles.modelOf(constructor)
        .flatMap(MethodModel::code)
        .ifPresentOrElse(
            code -> new FlowReader(this, code, slots, always).read(), () -> self.dependOn(slots));
    if (self.origins().size() > 1) {
      exposeAllFields();
    }
  }

  /** An element is null if that name is not known. */
  public List<String> parameterNames() {
    return names;
  }

  /** Whether the field is given nothing but zero, or its namesake in a builder or an original. */
  public boolean givesNoValueTo(Field field) {
    return assigned.getOrDefault(field, Set.of()).stream()
        .allMatch(value -> value.equals(zero) || field.getName().equals(copies.get(value)));
  }

  /** The position of the parameter that the field is given unchanged, or -1. */
  public int parameterIn(Field field) {
    List<Flow> values =
        assigned.getOrDefault(field, Set.of()).stream().filter(it -> !it.equals(zero)).toList();
    return values.size() == 1 ? parameters.indexOf(values.getFirst()) : -1;
  }

  /** The positions of the parameters that the field may depend on. */
  public List<Integer> parametersBehind(Field field) {
    Set<Flow> origins = fields.get(field).origins();
    return IntStream.range(0, parameters.size())
        .filter(i -> origins.contains(parameters.get(i)))
        .boxed()
        .toList();
  }

  /** Unknown code has got hold of the new object. */
  private void exposeAllFields() {
    self.dependOn(fields.values());
    fields.forEach(
        (field, flow) -> {
          if (!Modifier.isFinal(field.getModifiers())) {
            assign(field, self, List.of());
          } else if (flow.isMutable) {
            flow.dependOn(List.of(self));
          }
        });
  }

  Flow read(Flow owner, FieldInstruction use) {
    Optional<Field> own = owner.equals(self) ? fieldOf(use) : Optional.empty();
    if (own.isPresent()) {
      return fields.get(own.get());
    }
    Flow value = Flow.ofType(use.typeSymbol()).madeOf(List.of(owner));
    if (fieldOf(use).isPresent() || use.owner().asInternalName().endsWith("Builder")) {
      copies.put(value, use.name().stringValue());
    }
    return value;
  }

  void assign(Field field, Flow value, List<Flow> conditions) {
    fields.get(field).madeOf(List.of(value)).dependOn(conditions);
    assigned.computeIfAbsent(field, _ -> new HashSet<>()).add(value);
  }

  Optional<Field> fieldOf(FieldInstruction use) {
    return lineageFrom(use.owner().asSymbol())
        .flatMap(each -> Arrays.stream(each.getDeclaredFields()))
        .filter(field -> use.name().equalsString(field.getName()))
        .findFirst();
  }

  /** What runs if this is called on the new object. Empty if that is not known. */
  Optional<CodeModel> codeOf(InvokeInstruction call) {
    if (++calls > MOST_CALLS) {
      return Optional.empty();
    }
    return find(call, lineageFrom(call.owner().asSymbol()))
        .filter(it -> call.opcode() == Opcode.INVOKESPECIAL || it.flags().has(AccessFlag.PRIVATE))
        .or(
            () ->
                call.opcode() == Opcode.INVOKESPECIAL
                    ? Optional.empty()
                    : find(call, lineage.stream()))
        .flatMap(MethodModel::code);
  }

  private Optional<MethodModel> find(InvokeInstruction call, Stream<Class<?>> owners) {
    return owners
        .flatMap(owner -> methods.computeIfAbsent(owner, Initializers::methodsOf).stream())
        .filter(method -> method.methodName().equalsString(call.name().stringValue()))
        .filter(method -> method.methodTypeSymbol().equals(call.typeSymbol()))
        .findFirst();
  }

  private static List<MethodModel> methodsOf(Class<?> type) {
    return ClassFiles.modelOf(type).map(model -> model.methods()).orElse(List.of());
  }

  private Stream<Class<?>> lineageFrom(ClassDesc first) {
    return lineage.stream()
        .dropWhile(it -> !it.descriptorString().equals(first.descriptorString()));
  }

  private static Flow flowOf(Class<?> type) {
    return Flow.ofType(ClassDesc.ofDescriptor(type.descriptorString()));
  }
}
