package io.tenure.api.spi;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells from a class's constructors what a field's first value is made from. */
public final class Initializers {
  public enum Source {
    /** The field is left alone, or is set by code that reads no parameter and no other field. */
    NO_INPUT,
    /** It is given a parameter, unchanged. */
    PARAMETER,
    /** It may depend on any parameter. */
    COMPUTED
  }

  private Initializers() {}

  /** Methods that the constructors call are not read. */
  public static Source sourceOf(Field field) {
    Class<?> owner = field.getDeclaringClass();
    String parent = owner.getSuperclass().getName().replace('.', '/');
    List<Instruction> code =
        Arrays.stream(owner.getDeclaredConstructors())
            .flatMap(each -> ClassFiles.modelOf(each).flatMap(MethodModel::code).stream())
            .flatMap(each -> stretchesOf(each, parent).stream())
            .filter(stretch -> stretch.stream().anyMatch(each -> names(each, field)))
            .flatMap(List::stream)
            .toList();
    // An assignment's first load is that of the object itself.
    long loads = code.stream().filter(LoadInstruction.class::isInstance).count();
    if (loads <= 1) {
      return Source.NO_INPUT;
    }
    return loads == 2 && code.size() == 3 ? Source.PARAMETER : Source.COMPUTED;
  }

  private static boolean names(Instruction instruction, Field field) {
    return instruction instanceof FieldInstruction use && use.name().equalsString(field.getName());
  }

  /** Cuts after the call of the parent's constructor, and each assignment that no jump skips. */
  private static List<List<Instruction>> stretchesOf(CodeModel code, String parent) {
    List<List<Instruction>> stretches = new ArrayList<>();
    stretches.add(new ArrayList<>());
    Set<Label> targets = new HashSet<>();
    Set<Label> passed = new HashSet<>();
    for (CodeElement element : code) {
      if (element instanceof LabelTarget target) {
        passed.add(target.label());
      } else if (element instanceof Instruction instruction) {
        stretches.getLast().add(instruction);
        if (instruction instanceof BranchInstruction jump) {
          targets.add(jump.target());
        } else if (initializes(instruction, parent) && passed.containsAll(targets)) {
          stretches.add(new ArrayList<>());
        }
      }
    }
    return stretches;
  }

  private static boolean initializes(Instruction instruction, String parent) {
    return instruction.opcode() == Opcode.PUTFIELD
        || (instruction instanceof InvokeInstruction call
            && call.name().equalsString("<init>")
            && call.owner().asInternalName().equals(parent));
  }
}
