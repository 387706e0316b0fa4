package io.tenure.system.apps;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import java.lang.reflect.Field;
import java.util.ArrayDeque;

/** Ends its host in ways that the host cannot prevent. */
public final class Hazard extends DurableObject {
  record Harm(String how) implements Effect {
    @Override
    public String run(Context context) throws Exception {
      harm(how);
      return "survived";
    }
  }

  private final Cell<Long> count = cell("count", 0L);

  public long add() {
    count.set(count.get() + 1);
    return count.get();
  }

  public void write(String how) throws Exception {
    harm(how);
  }

  public void effect(String how) {
    startEffect(new Harm(how));
  }

  static void harm(String how) throws Exception {
    switch (how) {
      case "crash" -> {
        Class<?> unsafe = Class.forName("sun.misc.".concat("Unsafe"), true, null);
        Field instance = unsafe.getDeclaredField("theUnsafe");
        instance.setAccessible(true);
        unsafe.getMethod("putAddress", long.class, long.class).invoke(instance.get(null), 8L, 0L);
      }
      case "leak" -> {
        var kept = new ArrayDeque<byte[]>();
        System.getProperties().put(new Object(), kept);
        while (true) {
          kept.add(new byte[8000]);
        }
      }
      default -> Runtime.class.getMethod(how, int.class).invoke(Runtime.getRuntime(), 3);
    }
  }
}
