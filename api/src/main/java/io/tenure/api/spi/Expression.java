package io.tenure.api.spi;

import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;

/**
 * An initializer that uses neither a parameter nor the new object, such as {@code 7} or {@code new
 * ArrayList<>()}. It can be evaluated without the constructor that it is a part of.
 *
 * @param author the class whose code it is
 * @param operation a literal, or what is called with the operands
 */
public record Expression(Class<?> author, ConstantDesc operation, List<Expression> operands) {
  /** Null, zero or false, as the place requires. */
  public static final Expression ZERO = new Expression(Object.class, ConstantDescs.NULL, List.of());

  public Object valueFor(Field field) throws InvocationTargetException {
    try {
      return call(MethodHandles.identity(field.getType()), List.of(this));
    } catch (Throwable e) {
      throw new InvocationTargetException(e);
    }
  }

  boolean isZeroFor(Field field) {
    return equals(ZERO)
        || (field.getType().isPrimitive()
            && operation instanceof DirectMethodHandleDesc call
            && call.methodName().equals("valueOf")
            && call.owner().packageName().equals("java.lang")
            && operands.equals(List.of(ZERO)));
  }

  boolean isLiteral() {
    return !(operation instanceof DirectMethodHandleDesc);
  }

  private Object value() throws Throwable {
    if (equals(ZERO)) {
      return null;
    }
    Object resolved =
        operation.resolveConstantDesc(
            MethodHandles.privateLookupIn(author, MethodHandles.lookup()));
    return isLiteral() ? resolved : call((MethodHandle) resolved, operands);
  }

  private static Object call(MethodHandle target, List<Expression> operands) throws Throwable {
    List<Object> values = new ArrayList<>();
    for (Expression operand : operands) {
      values.add(operand.value());
    }
    // The cast turns null into zero, and the JVM's int into a boolean, a byte or a char.
    return MethodHandles.explicitCastArguments(target.asFixedArity(), target.type().generic())
        .invokeWithArguments(values);
  }
}
