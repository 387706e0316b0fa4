import io.tenure.api.*;
import java.time.Duration;
import java.util.*;

public final class Hazard extends DurableObject {
  record Harm(String how) implements Effect {
    @Override public String run(Context context) throws Exception { return harm(how); }
  }

  private static final List<Object> FILES = new ArrayList<>();
  private final Cell<Long> count = cell("count", 0L);

  public long work(int millis) throws Exception {
    Thread.sleep(millis);
    count.set(count.get() + 1);
    return count.get();
  }

  public String write(String how) throws Exception { return harm(how); }
  @ReadOnly public String read(String how) throws Exception { return harm(how); }
  public String callee(String how) throws Exception { return "" + object(Hazard.class, "callee").call("write", Map.of("how", how)); }
  public void effect(String how) { startEffect(new Harm(how)); }
  @ReadOnly public long count() { return count.get(); }
  @Override protected void onEffect(EffectResult result) { count.set(count.get() + 1); }

  static String harm(String how) throws Exception {
    switch (how) {
      case "halt", "exit" -> Runtime.class.getMethod(how, int.class).invoke(Runtime.getRuntime(), 3);
      case "crash" -> {
        // This stands for a bug in the JVM or in a native library.
        Class<?> unsafe = Class.forName("sun.misc.".concat("Unsafe"), true, null);
        var instance = unsafe.getDeclaredField("theUnsafe");
        instance.setAccessible(true);
        unsafe.getMethod("putAddress", long.class, long.class).invoke(instance.get(null), 8L, 0L);
      }
      case "memory" -> {
        // The JDK keeps the list, so that neither a failure nor a reload frees it.
        List<byte[]> kept = new LinkedList<>();
        System.getProperties().put(new Object(), kept);
        while (true) kept.add(new byte[8000]);
      }
      case "descriptors" -> { while (true) FILES.add(new java.io.FileInputStream("/dev/null")); }
      case "vanish" -> new ProcessBuilder("sh", "-c", "kill -9 " + ProcessHandle.current().pid()).start().waitFor();
      default -> Thread.sleep(Duration.parse(how));
    }
    return "survived";
  }
}
