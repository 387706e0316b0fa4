package io.tenure.runtime.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.instruction.ConstantInstruction.LoadConstantInstruction;
import org.objenesis.Objenesis;
import org.objenesis.ObjenesisStd;

/**
 * Stands in for the one harmless use of {@code sun.misc.Unsafe}, which object code cannot see.
 * Mappers such as Gson look it up by name, only to make an instance of a class that has no
 * constructor without parameters. A method that does so is given the name of this class instead.
 */
public final class BareInstances {
  /** The field and the method have the names that those libraries look for. */
  public static final BareInstances theUnsafe = new BareInstances();

  /** A cache would keep the classes of replaced code in memory. */
  private static final Objenesis OBJENESIS = new ObjenesisStd(/* useCache= */ false);

  private BareInstances() {}

  public Object allocateInstance(Class<?> type) {
    return OBJENESIS.newInstance(type);
  }

  /**
   * Emits this class's name, if the element names Unsafe for that use, and says whether it does.
   */
  static boolean emitStandIn(CodeBuilder code, CodeElement element, CodeModel method) {
    if (!loads(element, "sun.misc.Unsafe")
        || method.elementStream().noneMatch(other -> loads(other, "allocateInstance"))) {
      return false;
    }
    code.loadConstant(BareInstances.class.getName());
    return true;
  }

  private static boolean loads(CodeElement element, String text) {
    return element instanceof LoadConstantInstruction load
        && load.constantEntry() instanceof StringEntry constant
        && constant.utf8().equalsString(text);
  }
}
