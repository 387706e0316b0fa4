package io.tenure.runtime.sandbox;

import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes one method stoppable: a {@link StopCheck} at its entry and before each backward jump, since
 * code cannot run for long without passing one or the other. {@link ForbiddenCalls} go to StopCheck
 * too, and so do {@link AllocationChecks}.
 *
 * <p>The check stands before the jump, not at its target, which may lie inside a {@code try}. A
 * compiler puts handlers after the code that they guard, so a failed check always moves the method
 * forward, whatever it catches.
 */
public final class Weaver implements CodeTransform {
  private static final ClassDesc STOP_CHECK = ClassDesc.of(StopCheck.class.getName());

  // Computing stack maps would need every class that the code mentions. The checks leave the stack
  // and the locals as they were, so the compiler's maps still hold, as long as no jump is
  // rewritten.
  private static final ClassFile CLASS_FILE =
      ClassFile.of(
          ClassFile.StackMapsOption.DROP_STACK_MAPS,
          ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS);

  private final CodeModel original;
  private final SizedReferences references;
  private final Set<Label> passed = new HashSet<>();

  private Weaver(CodeModel original, SizedReferences references) {
    this.original = original;
    this.references = references;
  }

  public static byte[] weave(byte[] classFile) {
    ClassModel type = CLASS_FILE.parse(classFile);
    var references = new SizedReferences(type);
    return CLASS_FILE.transformClass(
        type,
        ClassTransform.transformingMethods(
                (method, element) -> {
                  if (element instanceof CodeModel code) {
                    method.transformCode(code, new Weaver(code, references));
                  } else {
                    method.with(element);
                  }
                })
            .andThen(ClassTransform.endHandler(references::addMethodsTo)));
  }

  @Override
  public void atStart(CodeBuilder code) {
    code.invokestatic(STOP_CHECK, "check", MTD_void);
  }

  @Override
  public void accept(CodeBuilder code, CodeElement element) {
    if (element instanceof LabelTarget target) {
      passed.add(target.label());
    } else if (jumpsBack(element)) {
      code.invokestatic(STOP_CHECK, "checkLoop", MTD_void);
    }
    AllocationChecks.emitBefore(code, element);
    if (!references.emitStandIn(code, element)
        && !ContextLoaders.emitStandIn(code, element)
        && !ProcessWideCalls.emitStandIn(code, element)
        && !BareInstances.emitStandIn(code, element, original)) {
      ForbiddenCalls.emit(code, element);
    }
  }

  @Override
  public void atEnd(CodeBuilder code) {
    original
        .findAttribute(Attributes.stackMapTable())
        .ifPresent(maps -> code.with(StackMapTableAttribute.of(maps.entries())));
  }

  private boolean jumpsBack(CodeElement element) {
    return switch (element) {
      case BranchInstruction branch -> passed.contains(branch.target());
      case TableSwitchInstruction table -> anyPassed(table.defaultTarget(), table.cases());
      case LookupSwitchInstruction lookup -> anyPassed(lookup.defaultTarget(), lookup.cases());
      default -> false;
    };
  }

  private boolean anyPassed(Label otherwise, List<SwitchCase> cases) {
    return passed.contains(otherwise)
        || cases.stream().map(SwitchCase::target).anyMatch(passed::contains);
  }
}
