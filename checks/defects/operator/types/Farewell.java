import io.tenure.api.*;

public final class Farewell extends DurableObject {
  private final Cell<String> way = cell("way", "");

  public void prepare(String way) {
    this.way.set(way);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> end(way)));
  }

  private static void end(String way) {
    try {
      Thread.sleep(100);
      switch (way) {
        case "resource" -> Farewell.class.getResourceAsStream("/template.txt").close();
        case "exit" -> System.exit(3);
        case "hang" -> Thread.sleep(100_000);
        case "slow" -> Thread.sleep(1000);
        default -> throw new AssertionError("a hook's own bug");
      }
      System.err.println("hook " + way + ": done");
    } catch (Exception e) {
      System.err.println("hook " + way + ": " + e);
    }
  }
}
