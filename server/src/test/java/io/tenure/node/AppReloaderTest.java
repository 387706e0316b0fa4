package io.tenure.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.runtime.Application;
import io.tenure.runtime.Jars;
import io.tenure.runtime.TestObject;
import io.tenure.runtime.loading.UnpackedLibraries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppReloaderTest {
  private static final String FIRST =
      """
      record Later(String text) {}
      public static class Kept extends DurableObject {
        public String get() { return new Later("first " + config("token")).text(); }
      }
      public static class Dropped extends DurableObject {}
      """;
  private static final String SECOND =
      """
      public static class Kept extends DurableObject { public String get() { return "second"; } }
      public static class Added extends DurableObject {}
      """;

  @TempDir Path folder;

  private final AppOptions options = new AppOptions();
  private final AppReloader reloader = new AppReloader(options);
  private Path jar;
  private Path secrets;
  private Application running;

  @BeforeEach
  void load() throws IOException {
    jar = folder.resolve("app.jar");
    secrets = Files.createDirectory(folder.resolve("secrets"));
    Files.writeString(secrets.resolve("token"), "s3cret\n");
    build(FIRST);
    options.jars = List.of(jar);
    options.configFiles = List.of(secrets);
    options.reloads = true;
    running = reloader.load();
  }

  @Test
  void jarIsRebuilt_typesAreAddedDroppedAndReplaced() throws IOException {
    build(SECOND);
    pollTwice();

    assertThat(running.typeNames()).containsExactly("added", "kept");
    assertThat(get()).isEqualTo("'second'");
  }

  @Test
  void jarIsDamagedOrGone_theOldVersionStillLoadsItsClassesAndALaterBuildIsTaken()
      throws IOException {
    Files.writeString(jar, "half a jar");
    pollTwice();
    assertThat(get()).isEqualTo("'first s3cret'");
    Files.delete(jar);
    pollTwice();

    build(SECOND);
    pollTwice();

    assertThat(get()).isEqualTo("'second'");
  }

  @Test
  void copyIsDeleted_anotherIsMadeInTheFolderThatGoesWithTheProcess() throws IOException {
    try (var copies = Files.newDirectoryStream(UnpackedLibraries.folder(), "app-*")) {
      copies.forEach(copy -> copy.toFile().delete());
    }

    pollTwice();

    assertThat(UnpackedLibraries.folder()).isDirectoryContaining("glob:**-app.jar");
  }

  @Test
  void secretChanges_objectsGetTheNewOneUnlessTheCommandLineOverridesIt() throws IOException {
    Files.writeString(secrets.resolve("token"), "rotated secret");
    pollTwice();
    assertThat(get()).isEqualTo("'first rotated secret'");

    options.config = Map.of("token", "given");
    assertThat(options.readEnvironment().config()).containsEntry("token", "given");
  }

  @Test
  void fileOfLinesIsRead_valuesAreTakenLiterallyAndNoErrorQuotesOne() throws IOException {
    Path file = Files.writeString(folder.resolve("app.conf"), "# note\n\nkey = a\\b=c#d\nempty=\n");
    assertThat(ConfigFiles.read(file)).isEqualTo(Map.of("key", "a\\b=c#d", "empty", ""));

    Files.writeString(file, "key=1\nhunter2\n");
    assertThatThrownBy(() -> ConfigFiles.read(file))
        .hasMessageContaining("line 2")
        .hasMessageNotContaining("hunter2");
  }

  /** Overwrites the jar in place, as Maven does. */
  private void build(String types) throws IOException {
    Files.write(jar, Files.readAllBytes(Jars.compile(folder, "App", types, "-parameters")));
  }

  private void pollTwice() {
    reloader.poll(next -> running = next);
    reloader.poll(next -> running = next);
  }

  private String get() {
    return new TestObject(running.type("kept").orElseThrow()).call("get");
  }
}
