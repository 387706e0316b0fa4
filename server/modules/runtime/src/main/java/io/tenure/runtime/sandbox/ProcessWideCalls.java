package io.tenure.runtime.sandbox;

import static java.lang.constant.ConstantDescs.MTD_void;

import io.tenure.runtime.loading.JarLoader;
import io.tenure.runtime.loading.Registrations;
import io.tenure.runtime.loading.Registrations.Registry;
import io.tenure.runtime.loading.SharedMBeans;
import io.tenure.runtime.loading.SharedProviders;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.security.Provider;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import javax.management.JMException;
import javax.management.MBeanServer;
import javax.management.ObjectInstance;
import javax.management.ObjectName;

/**
 * Tells a loader's {@link Registrations} before its code uses a list that the JDK keeps for the
 * whole process. The public methods are only for woven code.
 */
public final class ProcessWideCalls {
  private static final ClassDesc SELF = ClassDesc.of(ProcessWideCalls.class.getName());
  private static final MethodTypeDesc TAKES_THREAD =
      MethodTypeDesc.ofDescriptor("(Ljava/lang/Thread;)V");
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private static final Set<String> PROVIDER_METHODS =
      Set.of(
          "addProvider(Ljava/security/Provider;)I",
          "insertProviderAt(Ljava/security/Provider;I)I",
          "removeProvider(Ljava/lang/String;)V",
          "getProvider(Ljava/lang/String;)Ljava/security/Provider;",
          "getProviders()[Ljava/security/Provider;");

  private static final ClassDesc MBEAN_SERVER = ClassDesc.of(MBeanServer.class.getName());
  private static final Set<String> MBEAN_METHODS = Set.of("registerMBean", "unregisterMBean");

  private ProcessWideCalls() {}

  /**
   * Sends the element to {@link SharedProviders} or {@link SharedMBeans} if it uses their list, and
   * says whether it does.
   */
  static boolean emitStandIn(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeInstruction call
        && call.owner().asInternalName().equals("java/security/Security")
        && PROVIDER_METHODS.contains(call.name().stringValue() + call.type().stringValue())) {
      code.invokestatic(SELF, call.name().stringValue(), call.typeSymbol());
      return true;
    } else if (element instanceof InvokeInstruction call
        && call.owner().asSymbol().equals(MBEAN_SERVER)
        && MBEAN_METHODS.contains(call.name().stringValue())) {
      MethodTypeDesc type = call.typeSymbol().insertParameterTypes(0, MBEAN_SERVER);
      code.invokestatic(SELF, call.name().stringValue(), type);
      return true;
    }
    return false;
  }

  /** What has to come before a call of this method. It leaves the stack as it was. */
  static Optional<Consumer<CodeBuilder>> noticeOf(String method) {
    return switch (method) {
      case "java/sql/DriverManager.getConnection",
          "java/sql/DriverManager.getDriver",
          "java/sql/DriverManager.getDrivers",
          "java/sql/DriverManager.drivers" ->
          callOf("beforeDrivers");
      case "java/security/Security.addProvider",
          "java/security/Security.insertProviderAt",
          "java/security/Security.removeProvider",
          "java/security/Security.getProvider",
          "java/security/Security.getProviders" ->
          callOf("beforeProviders");
      case "java/lang/management/ManagementFactory.getPlatformMBeanServer" ->
          callOf("beforeMBeans");
      case "java/lang/Runtime.addShutdownHook" ->
          Optional.of(code -> code.dup().invokestatic(SELF, "beforeHook", TAKES_THREAD));
      case "java/sql/DriverManager.registerDriver" -> callOf("beforeNewDriver");
      default -> Optional.empty();
    };
  }

  private static Optional<Consumer<CodeBuilder>> callOf(String notice) {
    return Optional.of(code -> code.invokestatic(SELF, notice, MTD_void));
  }

  public static void beforeDrivers() {
    registrationsOf(STACK.getCallerClass()).loadDrivers();
  }

  public static void beforeNewDriver() {
    registrationsOf(STACK.getCallerClass()).prepare(Registry.JDBC_DRIVERS);
  }

  public static void beforeProviders() {
    registrationsOf(STACK.getCallerClass()).prepare(Registry.SECURITY_PROVIDERS);
  }

  public static int addProvider(Provider provider) {
    return SharedProviders.insert(loaderOf(STACK.getCallerClass()), provider, /* position= */ 0);
  }

  public static int insertProviderAt(Provider provider, int position) {
    return SharedProviders.insert(loaderOf(STACK.getCallerClass()), provider, position);
  }

  public static void removeProvider(String name) {
    SharedProviders.remove(loaderOf(STACK.getCallerClass()), name);
  }

  public static Provider getProvider(String name) {
    return SharedProviders.get(loaderOf(STACK.getCallerClass()), name);
  }

  public static Provider[] getProviders() {
    return SharedProviders.getAll(loaderOf(STACK.getCallerClass()));
  }

  public static void beforeMBeans() {
    registrationsOf(STACK.getCallerClass()).prepare(Registry.MBEANS);
  }

  public static ObjectInstance registerMBean(MBeanServer server, Object bean, ObjectName name)
      throws JMException {
    return SharedMBeans.register(loaderOf(STACK.getCallerClass()), server, bean, name);
  }

  public static void unregisterMBean(MBeanServer server, ObjectName name) throws JMException {
    SharedMBeans.unregister(loaderOf(STACK.getCallerClass()), server, name);
  }

  public static void beforeHook(Thread hook) {
    registrationsOf(STACK.getCallerClass()).noteShutdownHook(hook);
  }

  private static Registrations registrationsOf(Class<?> woven) {
    return loaderOf(woven).registrations();
  }

  private static JarLoader loaderOf(Class<?> woven) {
    return (JarLoader) woven.getClassLoader();
  }
}
