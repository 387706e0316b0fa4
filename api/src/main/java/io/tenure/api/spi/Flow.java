package io.tenure.api.spi;

import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** A value, a variable or a field in code that is read and not run, and all that flows into it. */
final class Flow {
  private static final Pattern COPYING =
      Pattern.compile("<init>|clone|copy|copyOf|deepCopy|get([A-Z].*)?");

  private final Set<Flow> inputs = new HashSet<>();

  /** Whether code that gets hold of it can change its contents. */
  final boolean isMutable;

  /** The literal or the call that gave it, without its operands. Null for any other value. */
  private Expression step;

  private List<Flow> operands = List.of();
  private int uses;

  Flow(boolean isMutable) {
    this.isMutable = isMutable;
  }

  static Flow ofType(ClassDesc type) {
    return new Flow(!type.isPrimitive() && !type.equals(ConstantDescs.CD_String));
  }

  static Flow of(Expression literal) {
    var value = new Flow(/* isMutable= */ false);
    value.comeFrom(literal, List.of());
    return value;
  }

  void comeFrom(Expression step, List<Flow> operands) {
    this.step = step;
    this.operands = operands;
    uses = 0;
  }

  /** Null if it needs more than an expression has, or if other code has seen a part of it. */
  Expression expression() {
    if (step == null || (uses > 1 && !step.isLiteral())) {
      return null;
    }
    List<Expression> parts = operands.stream().map(Flow::expression).toList();
    return parts.contains(null) ? null : new Expression(step.author(), step.operation(), parts);
  }

  /** False if it comes from a literal or a call that a mere copy would have no use for. */
  boolean mayServeACopy() {
    return step == null
        || step.equals(Expression.ZERO)
        || (step.operation() instanceof DirectMethodHandleDesc call
            && COPYING.matcher(call.methodName()).matches());
  }

  void dependOn(Collection<Flow> others) {
    inputs.addAll(others);
  }

  /** Whatever made this of the others may also have changed them, or have kept them in this. */
  Flow madeOf(Collection<Flow> others) {
    dependOn(others);
    Set.copyOf(others).forEach(each -> each.uses++);
    others.stream().filter(each -> each.isMutable).forEach(each -> each.inputs.add(this));
    return this;
  }

  /** This and all that it may depend on. */
  Set<Flow> origins() {
    Set<Flow> found = new HashSet<>(List.of(this));
    for (var open = new ArrayDeque<>(found); !open.isEmpty(); ) {
      open.remove().inputs.stream().filter(found::add).forEach(open::add);
    }
    return found;
  }
}
