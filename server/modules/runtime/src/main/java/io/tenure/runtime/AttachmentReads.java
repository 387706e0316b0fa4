package io.tenure.runtime;

import io.tenure.runtime.shapes.Place;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The class literals with which the types of some jars read the attachments of raw sockets. */
final class AttachmentReads {
  /** All classes are given by their descriptors. */
  private final Map<String, Set<String>> byReader = new HashMap<>();

  void add(ClassModel model) {
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof Utf8Entry text && text.equalsString(Place.ATTACHMENTS)) {
        model.methods().forEach(method -> method.code().ifPresent(this::add));
      }
    }
  }

  private void add(CodeModel code) {
    Instruction previous = null;
    for (CodeElement element : code) {
      if (element instanceof InvokeInstruction call
          && call.name().equalsString(Place.ATTACHMENTS)
          && previous instanceof ConstantInstruction constant
          && constant.constantValue() instanceof ClassDesc read) {
        byReader
            .computeIfAbsent(call.owner().asSymbol().descriptorString(), _ -> new TreeSet<>())
            .add(read.descriptorString());
      }
      previous = element instanceof Instruction instruction ? instruction : previous;
    }
  }

  /** Those of this class and its parents. */
  List<Class<?>> of(Class<?> type) {
    List<Class<?>> found = new ArrayList<>();
    for (Class<?> each = type; each != null; each = each.getSuperclass()) {
      for (String read : byReader.getOrDefault(each.descriptorString(), Set.of())) {
        found.add(
            MethodType.fromMethodDescriptorString("()" + read, type.getClassLoader()).returnType());
      }
    }
    return found;
  }
}
