package io.tenure.runtime.binding;

import com.google.protobuf.ByteString;
import io.tenure.api.ReadOnly;
import io.tenure.api.WebResponse;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.KotlinParameters;
import io.tenure.api.spi.KotlinValueClass;
import io.tenure.payload.WebCalls;
import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Failures;
import io.tenure.runtime.Limits;
import io.tenure.runtime.ParameterForm;
import io.tenure.runtime.Violation;
import io.tenure.runtime.loading.Signatures;
import io.tenure.runtime.values.SentValues;
import io.tenure.runtime.values.TypeShapes;
import io.tenure.runtime.values.UnfitValue;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.type.TypeBindings;
import tools.jackson.databind.type.TypeFactory;

/** A method that callers can name: JSON in, JSON out. */
public final class UserMethod {
  private final Binder binder;
  private final MethodHandle handle;

  /** Null unless the method is written in Kotlin. */
  private final KotlinParameters kotlin;

  /** Null unless Kotlin passes it a value as bits, which JSON would take for a plain number. */
  private final String passedAsBits;

  private final JavaType resultType;
  private final boolean readOnly;
  private final boolean isWebHandler;
  private final Failures failures;
  private final SentValues sent = new SentValues();

  /** Made within the first turn, because making it may run the user's code. */
  private volatile JsonEncoder results;

  public UserMethod(String typeName, Class<?> type, Method method) {
    this(typeName, type, method, method.getName());
  }

  /** For a hook, which the host calls by another name than its own. */
  public UserMethod(String typeName, Class<?> type, Method method, String calledAs) {
    TypeFactory types = JsonMapping.VALUES.getTypeFactory();
    TypeBindings generics =
        types.constructType(type).findSuperType(method.getDeclaringClass()).getBindings();
    List<String> names = Signatures.parameterNames(method);
    List<JavaType> declared =
        Arrays.stream(method.getGenericParameterTypes())
            .map(each -> types.resolveMemberType(each, generics))
            .toList();
    this.kotlin = KotlinParameters.of(method).orElse(null);
    this.binder = new Binder(UserParameter.allOf(names, declared, kotlin));
    this.passedAsBits = KotlinValueClass.passedAsBitsBy(method).orElse(null);
    this.handle = handleOf(method);
    this.resultType = types.resolveMemberType(method.getGenericReturnType(), generics);
    this.readOnly = method.isAnnotationPresent(ReadOnly.class) || calledAs.equals(WebCalls.READ);
    this.isWebHandler = WebCalls.isMethod(calledAs);
    this.failures = new Failures(typeName + "." + method.getName(), System::nanoTime);
  }

  public Object[] bind(Arguments arguments) {
    return isWebHandler
        ? new Object[] {WebBinding.requestIn(arguments.json())}
        : binder.bind(arguments);
  }

  public ByteString invoke(Object target, Object[] values, Arguments arguments) throws Throwable {
    Object result =
        kotlin == null
            ? (Object) handle.invokeExact(target, values)
            : invokeWithDefaults(target, values);
    if (isWebHandler) {
      return WebBinding.resultOf((WebResponse) result);
    }
    JsonEncoder encoder = results;
    if (encoder == null) {
      encoder = JsonEncoder.forResults(resultType);
      results = encoder;
    }
    if (!arguments.isResultRead()) {
      return encoder.encode(result);
    }
    ByteString json = encoder.encodeForAnObject(result);
    checkArrival(result, json);
    return json;
  }

  private Object invokeWithDefaults(Object target, Object[] values) throws Throwable {
    if (passedAsBits != null) {
      throw new Violation(
          "a method cannot take or return a %s directly; put it in a data class"
              .formatted(passedAsBits));
    }
    var absent = new BitSet();
    for (int i = 0; i < values.length; i++) {
      absent.set(i, UserParameter.DEFAULT.equals(values[i]));
    }
    try {
      return kotlin.call(target, values, absent);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  /** The calling object cannot tell what JSON has left out, so this turn has to fail. */
  private void checkArrival(Object result, ByteString json) {
    try {
      sent.checkArrival(result, resultType, () -> json);
    } catch (UnfitValue e) {
      throw new Violation(Limits.shorten("the result would arrive changed: " + e.getMessage()));
    }
  }

  public List<TypeShapes.Parameter> parameters() {
    return binder.describeParameters();
  }

  public boolean readOnly() {
    return readOnly;
  }

  public Failures failures() {
    return failures;
  }

  private static MethodHandle handleOf(Method method) {
    try {
      method.setAccessible(true);
      return MethodHandles.lookup()
          .unreflect(method)
          .asFixedArity()
          .asSpreader(Object[].class, method.getParameterCount())
          .asType(MethodType.methodType(Object.class, Object.class, Object[].class));
    } catch (IllegalAccessException | InaccessibleObjectException e) {
      throw new ApplicationException("cannot call " + method, e);
    }
  }

  public ParameterForm formOf(String parameter) {
    return binder.formOf(parameter);
  }
}
