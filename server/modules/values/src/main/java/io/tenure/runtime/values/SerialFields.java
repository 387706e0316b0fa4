package io.tenure.runtime.values;

import java.io.IOException;
import java.io.ObjectOutput;
import java.io.ObjectOutputStream;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads private fields of the JDK's serializable classes, such as the map behind {@code
 * Collections.unmodifiableMap}. Reflection may not reach those fields. But their names are part of
 * the JDK's specified serial form, and it offers serialization libraries a way to read them.
 */
final class SerialFields {
  /** For each class, what writes the fields that the class itself declares, or null. */
  private static final ClassValue<MethodHandle> WRITERS =
      new ClassValue<>() {
        @Override
        protected MethodHandle computeValue(Class<?> type) {
          try {
            // The compiler warns of any mention of this class, although the JDK exports it.
            Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
            return (MethodHandle)
                factory
                    .getMethod("defaultWriteObjectForSerialization", Class.class)
                    .invoke(factory.getMethod("getReflectionFactory").invoke(null), type);
          } catch (ReflectiveOperationException e) {
            throw new UnfitValue("this JDK does not show what is in a " + type.getName(), e);
          }
        }
      };

  private SerialFields() {}

  /** The value of an object or int field, which may be an inherited one. */
  static Object get(Object owner, String name) {
    try {
      var out = new Collector();
      for (Class<?> type = owner.getClass(); type != null; type = type.getSuperclass()) {
        MethodHandle writer = WRITERS.get(type);
        if (writer != null) {
          writer.invoke(owner, out);
        }
        if (out.fields.containsKey(name)) {
          return out.fields.get(name);
        }
      }
    } catch (Error | RuntimeException e) {
      throw e;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    throw new UnfitValue("this JDK does not show what is in a " + owner.getClass().getName());
  }

  /** A stream that writes nothing, and keeps the fields that it is given. */
  private static final class Collector extends ObjectOutputStream {
    final Map<String, Object> fields = new HashMap<>();

    Collector() throws IOException {}

    @Override
    public void writeFields() {}

    @Override
    public PutField putFields() {
      return new PutField() {
        @Override
        public void put(String name, Object value) {
          fields.put(name, value);
        }

        @Override
        public void put(String name, int value) {
          fields.put(name, value);
        }

        @Override
        public void put(String name, boolean value) {}

        @Override
        public void put(String name, byte value) {}

        @Override
        public void put(String name, char value) {}

        @Override
        public void put(String name, short value) {}

        @Override
        public void put(String name, long value) {}

        @Override
        public void put(String name, float value) {}

        @Override
        public void put(String name, double value) {}

        @Override
        @SuppressWarnings({"deprecation", "removal"})
        public void write(ObjectOutput out) {}
      };
    }
  }
}
