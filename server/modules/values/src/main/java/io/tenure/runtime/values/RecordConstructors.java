package io.tenure.runtime.values;

import io.tenure.api.spi.ClassFiles;
import java.lang.classfile.Instruction;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.List;

/**
 * Recognises the constructor that the compiler writes for a record. Most records have it, and they
 * are spared the checks that guard against a constructor which changes what it is given. Reflection
 * cannot tell the two apart, so this reads the class file.
 */
final class RecordConstructors {
  /** Loading {@code this} and calling the superclass's constructor. */
  private static final int PROLOGUE_LENGTH = 2;

  /** Loading {@code this}, loading a parameter and storing it. */
  private static final int ASSIGNMENT_LENGTH = 3;

  private RecordConstructors() {}

  /** False if in doubt. */
  static boolean onlyAssignsFields(Constructor<?> constructor, List<Field> fields) {
    List<Instruction> code = ClassFiles.instructionsOf(constructor);
    if (code.size() != PROLOGUE_LENGTH + ASSIGNMENT_LENGTH * fields.size() + 1) {
      return false;
    }
    int position = PROLOGUE_LENGTH;
    int slot = 1;
    for (Field field : fields) {
      if (!(code.get(position + 1) instanceof LoadInstruction load
          && load.slot() == slot
          && code.get(position + 2) instanceof FieldInstruction store
          && store.name().equalsString(field.getName()))) {
        return false;
      }
      position += ASSIGNMENT_LENGTH;
      slot += TypeKind.from(field.getType()).slotSize();
    }
    return true;
  }
}
