package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import java.lang.reflect.Method;

/**
 * As it loads, JRaft takes SIGUSR2 over, to write reports into the working folder. The JVM needs
 * that signal to sample threads, so the flight recorder would set them off.
 */
public final class Signals {
  private Signals() {}

  /** By reflection, because the compiler warns of these classes and cannot be told not to. */
  public static void loadJRaftWithoutThem() {
    try {
      Class<?> signalType = Class.forName("sun.misc.Signal");
      Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
      Method handle = signalType.getMethod("handle", signalType, handlerType);
      Object signal = signalType.getConstructor(String.class).newInstance("USR2");
      Object theJvms = handle.invoke(null, signal, handlerType.getField("SIG_IGN").get(null));
      Class.forName(NodeImpl.class.getName());
      handle.invoke(null, signal, theJvms);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot give SIGUSR2 back to the JVM", e);
    }
  }
}
