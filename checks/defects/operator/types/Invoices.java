import io.tenure.api.*;
import java.io.*;
import java.util.concurrent.*;

public final class Invoices {
  public static final class Till extends DurableObject {
    public void sell(String printer, String way) {
      object(Printer.class, printer).send(Printer::print, way);
    }
  }

  public static final class Printer extends DurableObject {
    private final Cell<Integer> printed = cell("printed", 0);

    public int print(String way) {
      try {
        Thread.sleep(20);
        render(way);
      } catch (IOException | InterruptedException | ExecutionException e) {
        throw new IllegalStateException(e);
      }
      return printed.update(count -> count + 1);
    }

    @ReadOnly
    public int printed() {
      return printed.get();
    }
  }

  static void render(String way) throws IOException, InterruptedException, ExecutionException {
    switch (way) {
      case "resource" -> Invoices.class.getResourceAsStream("/template.txt").close();
      case "pool" -> Pool.PLAIN.submit(() -> {}).get();
      case "tidy pool" -> Pool.TIDY.submit(() -> {}).get();
      default -> {
        int status = new ProcessBuilder("sleep", "0.2").start().waitFor();
        if (status != 0) {
          throw new IOException("the converter ended with " + status);
        }
      }
    }
  }

  /** As in a library that closes its threads when the JVM ends. */
  static final class Pool {
    static final ExecutorService PLAIN = Executors.newFixedThreadPool(2);
    static final ExecutorService TIDY = Executors.newFixedThreadPool(2);

    static {
      Runtime.getRuntime().addShutdownHook(new Thread(TIDY::shutdown));
    }
  }
}
