package io.tenure.system.faults;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.MethodModel;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;

/** A Java agent that makes a host believe, for ever, that its tenancies are valid. */
public final class NoLeaseCheck implements ClassFileTransformer {
  public static void premain(String options, Instrumentation instrumentation) {
    instrumentation.addTransformer(new NoLeaseCheck());
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> earlier, ProtectionDomain domain, byte[] bytes) {
    if (!"io/tenure/host/lease/TenancyClock".equals(name)) {
      return null;
    }
    ClassTransform alwaysValid =
        (builder, element) -> {
          if (element instanceof MethodModel method
              && method.methodName().equalsString("isValidAt")) {
            builder.withMethodBody(
                method.methodName(),
                method.methodType(),
                method.flags().flagsMask(),
                code -> code.iconst_1().ireturn());
          } else {
            builder.with(element);
          }
        };
    return ClassFile.of().transformClass(ClassFile.of().parse(bytes), alwaysValid);
  }
}
