package io.tenure.runtime.sandbox;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;

/**
 * Lets libraries find their services on the JDK's common pool, which runs parallel streams and
 * {@code CompletableFuture}s. Those threads have the system's class loader as their context loader.
 * In a plain program that is the application's, but here it is the server's. So woven code sees its
 * own loader in that place, while the thread, which outlives a reload, keeps the system's.
 */
public final class ContextLoaders {
  private static final ClassDesc SELF = ClassDesc.of(ContextLoaders.class.getName());
  private static final ClassDesc THREAD = ClassDesc.of(Thread.class.getName());
  private static final ClassDesc LOADER = ClassDesc.of(ClassLoader.class.getName());
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private ContextLoaders() {}

  /**
   * Emits what stands in for the element, if it uses a context loader, and says whether it does.
   */
  static boolean emitStandIn(CodeBuilder code, CodeElement element) {
    if (!(element instanceof InvokeInstruction call)) {
      return false;
    }
    String owner = call.owner().asInternalName();
    String name = call.name().stringValue();
    if (owner.equals("java/lang/Thread")
        && name.endsWith("ContextClassLoader")
        && call.opcode() == Opcode.INVOKEVIRTUAL) {
      code.invokestatic(SELF, name, call.typeSymbol().insertParameterTypes(0, THREAD));
      return true;
    } else if (owner.equals("java/util/ServiceLoader")
        && name.equals("load")
        && call.typeSymbol().parameterCount() == 1) {
      code.invokestatic(THREAD, "currentThread", MethodTypeDesc.of(THREAD))
          .invokestatic(SELF, "getContextClassLoader", MethodTypeDesc.of(LOADER, THREAD))
          .invokestatic(
              call.owner().asSymbol(), name, call.typeSymbol().insertParameterTypes(1, LOADER));
      return true;
    }
    return false;
  }

  /** Only for woven code. */
  public static ClassLoader getContextClassLoader(Thread thread) {
    ClassLoader loader = thread.getContextClassLoader();
    return isShared(thread) && ClassLoader.getSystemClassLoader().equals(loader)
        ? STACK.getCallerClass().getClassLoader()
        : loader;
  }

  /** Only for woven code. */
  public static void setContextClassLoader(Thread thread, ClassLoader loader) {
    boolean isRestoring =
        isShared(thread) && STACK.getCallerClass().getClassLoader().equals(loader);
    thread.setContextClassLoader(isRestoring ? ClassLoader.getSystemClassLoader() : loader);
  }

  private static boolean isShared(Thread thread) {
    return thread instanceof ForkJoinWorkerThread worker
        && worker.getPool().equals(ForkJoinPool.commonPool());
  }
}
