package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.Task;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;

/** Reaches the few private parts of JRaft that we need. Look at each use when upgrading it. */
public final class Internals {
  private static final Constructor<?> NEW_PROPOSAL =
      constructor(NodeImpl.class.getName() + "$LogEntryAndClosure");
  private static final Field ENTRY = declared(NEW_PROPOSAL.getDeclaringClass(), "entry");
  private static final Field DONE = declared(NEW_PROPOSAL.getDeclaringClass(), "done");
  private static final Field TERM = declared(NEW_PROPOSAL.getDeclaringClass(), "expectedTerm");

  private Internals() {}

  /** A task in the form that it has on JRaft's queue of proposals. */
  static Object proposal(Task task) {
    LogEntry entry = new LogEntry();
    entry.setData(task.getData());
    try {
      Object proposal = NEW_PROPOSAL.newInstance();
      ENTRY.set(proposal, entry);
      DONE.set(proposal, task.getDone());
      TERM.setLong(proposal, task.getExpectedTerm());
      return proposal;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("JRaft's proposals have changed", e);
    }
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  public static <T> T field(Object owner, String name) {
    try {
      return (T) declared(owner.getClass(), name).get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError(name, e);
    }
  }

  static void set(Object owner, String name, Object value) {
    set(owner.getClass(), owner, name, value);
  }

  static void set(Class<?> declarer, Object owner, String name, Object value) {
    try {
      declared(declarer, name).set(owner, value);
    } catch (IllegalAccessException e) {
      throw new LinkageError(name, e);
    }
  }

  /** The second must be of a subclass of the first one's class. */
  static void copyFields(Object from, Object to) {
    for (Field field : from.getClass().getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        set(from.getClass(), to, field.getName(), field(from, field.getName()));
      }
    }
  }

  static Method method(Class<?> owner, String name, Class<?>... parameters) {
    try {
      Method method = owner.getDeclaredMethod(name, parameters);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("JRaft has no method " + name, e);
    }
  }

  static void call(Method method, Object owner, Object... arguments) {
    try {
      method.invoke(owner, arguments);
    } catch (InvocationTargetException e) {
      throw new IllegalStateException("JRaft failed in " + method.getName(), e.getCause());
    } catch (IllegalAccessException e) {
      throw new LinkageError(method.getName(), e);
    }
  }

  private static Field declared(Class<?> owner, String name) {
    try {
      Field field = owner.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError("JRaft has no field " + name, e);
    }
  }

  private static Constructor<?> constructor(String className) {
    try {
      Constructor<?> constructor = Class.forName(className).getDeclaredConstructor();
      constructor.setAccessible(true);
      return constructor;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("JRaft has no class " + className, e);
    }
  }
}
