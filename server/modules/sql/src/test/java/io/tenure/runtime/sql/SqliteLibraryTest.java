package io.tenure.runtime.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import io.tenure.runtime.Application;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqliteLibraryTest {
  public static class WithSql extends DurableObject {
    public void run() {
      sql().execute("SELECT 1");
    }
  }

  public static final class Heir extends WithSql {}

  public static final class WithoutSql extends DurableObject {}

  public static final class StartingHost {
    private StartingHost() {}

    public static void main(String[] arguments) {
      Application.load(List.of());
      System.out.println("serves " + Application.of(WithoutSql.class).typeNames());
      Application.of(Heir.class);
    }
  }

  @Test
  void theLibraryIsMissing_onlyATypeThatUsesSqlIsRefused(@TempDir Path folder) throws IOException {
    Process host =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dtenure.sqlite=" + folder.resolve("absent.so"),
                "-cp",
                System.getProperty("java.class.path"),
                StartingHost.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(host.getInputStream().readAllBytes(), UTF_8))
        .contains(
            "serves [without-sql]",
            "Heir uses SQL, but",
            "absent.so cannot be loaded",
            "libsqlite3-0");
  }
}
