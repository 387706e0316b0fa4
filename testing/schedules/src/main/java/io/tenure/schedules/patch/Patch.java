package io.tenure.schedules.patch;

import java.lang.classfile.AccessFlags;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.StreamSupport;

/**
 * One change to compiled classes. Classes are named as in class files, with slashes. Methods are
 * named with the start of their descriptor, and called ones by a pattern with their class first.
 */
record Patch(String description, Predicate<ClassModel> applies, ClassTransform change) {
  /**
   * In the classes that match the pattern, calls of the method and references to it go to the hook.
   */
  static Patch redirectCalls(String callers, String method, Hook hook) {
    Pattern callee = Pattern.compile(method);
    return new Patch(
        "calls of " + method + " in " + callers,
        named(callers).and(refersTo(it -> it instanceof MemberRefEntry m && isCallee(m, callee))),
        ClassTransform.transformingMethodBodies(
            (code, element) -> {
              if (element instanceof InvokeInstruction call && isCallee(call.method(), callee)) {
                hook.call(code);
              } else if (element instanceof InvokeDynamicInstruction site) {
                redirectReferences(site, callee, hook)
                    .ifPresentOrElse(code::invokedynamic, () -> code.with(site));
              } else {
                code.with(element);
              }
            }));
  }

  /** A reference such as {@code System::nanoTime} is no call, but an argument of a bootstrap. */
  private static Optional<DynamicCallSiteDesc> redirectReferences(
      InvokeDynamicInstruction site, Pattern callee, Hook hook) {
    Predicate<ConstantDesc> isReference =
        argument ->
            argument instanceof DirectMethodHandleDesc it
                && isCallee(
                    it.owner().descriptorString().replaceAll("^L|;$", ""),
                    it.methodName() + it.lookupDescriptor(),
                    callee);
    if (site.bootstrapArgs().stream().noneMatch(isReference)) {
      return Optional.empty();
    }
    ConstantDesc[] arguments =
        site.bootstrapArgs().stream()
            .map(it -> isReference.test(it) ? hook.handle() : it)
            .toArray(ConstantDesc[]::new);
    return Optional.of(site.invokedynamic().asSymbol().withArgs(arguments));
  }

  /** In the classes that match the pattern, instances of one class are made in place of another. */
  static Patch substituteClass(String users, String original, Class<?> substitute) {
    ClassDesc from = ClassDesc.ofInternalName(original);
    ClassDesc to = ClassDesc.of(substitute.getName());
    return new Patch(
        "instances of " + original + " in " + users,
        named(users).and(refersTo(it -> it instanceof ClassEntry type && type.matches(from))),
        ClassTransform.transformingMethodBodies(
            (code, element) -> {
              switch (element) {
                case NewObjectInstruction made when made.className().matches(from) -> code.new_(to);
                case InvokeInstruction call
                    when call.opcode() == Opcode.INVOKESPECIAL && call.owner().matches(from) ->
                    code.invokespecial(to, call.name().stringValue(), call.typeSymbol());
                case ConstantInstruction constant when from.equals(constant.constantValue()) ->
                    code.ldc(to);
                default -> code.with(element);
              }
            }));
  }

  /** The method only calls the hook, and returns what that returns. */
  static Patch replaceMethod(String owner, String method, Hook hook) {
    Consumer<CodeBuilder> body =
        code -> {
          hook.callWithArguments(code);
          code.return_(TypeKind.from(hook.type().returnType()));
        };
    return ofMethod(
        owner,
        method,
        ClassTransform.transformingMethods(
            startsWith(method),
            (builder, element) -> {
              if (element instanceof CodeModel) {
                builder.withCode(body);
              } else {
                builder.with(element);
              }
            }));
  }

  /** The method calls the hook first. */
  static Patch watchMethod(String owner, String method, Hook hook) {
    return prefixMethod(owner, method, hook::callWithArguments);
  }

  /** The method, which returns nothing, calls the hook first and ends if that returns true. */
  static Patch interceptMethod(String owner, String method, Hook hook) {
    return prefixMethod(
        owner,
        method,
        code -> {
          hook.callWithArguments(code);
          code.ifThen(CodeBuilder::return_);
        });
  }

  /** The static methods of the classes that match the pattern no longer lock their class. */
  static Patch unlockStaticMethods(String owners) {
    int both = ClassFile.ACC_STATIC | ClassFile.ACC_SYNCHRONIZED;
    Predicate<MethodModel> locksClass = method -> (method.flags().flagsMask() & both) == both;
    return new Patch(
        "static locks in " + owners,
        named(owners).and(type -> type.methods().stream().anyMatch(locksClass)),
        ClassTransform.transformingMethods(
            locksClass,
            (builder, element) -> {
              if (element instanceof AccessFlags flags) {
                builder.withFlags(flags.flagsMask() & ~ClassFile.ACC_SYNCHRONIZED);
              } else {
                builder.with(element);
              }
            }));
  }

  private static Patch prefixMethod(String owner, String method, Consumer<CodeBuilder> prefix) {
    var prefixing =
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder code) {
            prefix.accept(code);
          }

          @Override
          public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
          }
        };
    return ofMethod(
        owner, method, ClassTransform.transformingMethodBodies(startsWith(method), prefixing));
  }

  private static Patch ofMethod(String owner, String method, ClassTransform change) {
    return new Patch(
        owner + "." + method,
        type ->
            type.thisClass().name().equalsString(owner)
                && type.methods().stream().anyMatch(startsWith(method)),
        change);
  }

  private static Predicate<MethodModel> startsWith(String prefix) {
    return method -> (method.methodName().stringValue() + method.methodType()).startsWith(prefix);
  }

  private static Predicate<ClassModel> named(String pattern) {
    Predicate<String> matches = Pattern.compile(pattern).asMatchPredicate();
    return type -> matches.test(type.thisClass().asInternalName());
  }

  private static Predicate<ClassModel> refersTo(Predicate<PoolEntry> wanted) {
    return type -> StreamSupport.stream(type.constantPool().spliterator(), false).anyMatch(wanted);
  }

  private static boolean isCallee(MemberRefEntry member, Pattern callee) {
    return isCallee(
        member.owner().asInternalName(), member.name().stringValue() + member.type(), callee);
  }

  private static boolean isCallee(String owner, String method, Pattern callee) {
    return callee.matcher(owner + "." + method).lookingAt();
  }
}
