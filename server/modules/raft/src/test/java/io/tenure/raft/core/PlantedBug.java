package io.tenure.raft.core;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;

/** Loads the core afresh, with one of its rules replaced by a constant. So it needs no switch. */
final class PlantedBug extends ClassLoader {
  private final String className;
  private final String methodName;
  private final boolean answer;

  /**
   * @param rule a class of the core, a dot, and a method that returns a boolean
   */
  PlantedBug(String rule, boolean answer) {
    super(PlantedBug.class.getClassLoader());
    this.className = Raft.class.getPackageName() + "." + rule.substring(0, rule.indexOf('.'));
    this.methodName = rule.substring(rule.indexOf('.') + 1);
    this.answer = answer;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith(Raft.class.getPackageName())) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded == null ? findClass(name) : loaded;
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] bytes = name.equals(className) ? broken(in.readAllBytes()) : in.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] broken(byte[] bytes) {
    ClassModel type = ClassFile.of().parse(bytes);
    if (type.methods().stream().noneMatch(this::isTheRule)) {
      throw new LinkageError(className + " has no method " + methodName);
    }
    return ClassFile.of()
        .transformClass(
            type,
            ClassTransform.transformingMethods(
                this::isTheRule,
                (method, part) -> {
                  if (part instanceof CodeModel) {
                    method.withCode(code -> code.loadConstant(answer ? 1 : 0).ireturn());
                  } else {
                    method.with(part);
                  }
                }));
  }

  private boolean isTheRule(MethodModel method) {
    return method.methodName().equalsString(methodName);
  }
}
