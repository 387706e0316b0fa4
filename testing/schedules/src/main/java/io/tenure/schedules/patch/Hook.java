package io.tenure.schedules.patch;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Arrays;

/** A static method that patched code calls. */
record Hook(ClassDesc owner, String name, MethodTypeDesc type) {
  static Hook of(Class<?> owner, String name) {
    Method method =
        Arrays.stream(owner.getDeclaredMethods())
            .filter(each -> each.getName().equals(name))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException(owner + " has no method " + name));
    var type = MethodType.methodType(method.getReturnType(), method.getParameterTypes());
    return new Hook(ClassDesc.of(owner.getName()), name, type.describeConstable().orElseThrow());
  }

  ConstantDesc handle() {
    return MethodHandleDesc.ofMethod(DirectMethodHandleDesc.Kind.STATIC, owner, name, type);
  }

  /** Calls it with what is on the stack. */
  void call(CodeBuilder code) {
    code.invokestatic(owner, name, type);
  }

  /** Calls it with the enclosing method's receiver and arguments, or as many as it takes. */
  void callWithArguments(CodeBuilder code) {
    int slot = 0;
    for (ClassDesc parameter : type.parameterList()) {
      TypeKind kind = TypeKind.from(parameter);
      code.loadLocal(kind, slot);
      slot += kind.slotSize();
    }
    call(code);
  }
}
