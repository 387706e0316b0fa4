package io.tenure.runtime;

import static io.tenure.runtime.TestObject.returned;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tenure.runtime.scheduling.HostLoop;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReloadTest {
  private static final String SOURCE =
      """
      public record Item(int size) {}

      public static class Hoarder extends DurableObject {
        static final List<Object> HOARD = new ArrayList<>();

        private final DurableMap<Item> items = map("items", Item.class);

        public int hoard() {
          HOARD.add(this);
          System.getProperties().put("hoard", new java.lang.ref.WeakReference<>(HOARD));
          return HOARD.size();
        }
        public void store() { items.put("it", new Item(1)); items.get("it"); }
        public void announce() { emit(new Item(1)); }
        public List<Item> give() { return List.of(new Item(1)); }
        public void take(Item item) {}
        // The default handler may be that of another test's wait, which would fail, and keep this class.
        public void spinAside() {
          var thread = new Thread(() -> { while (true) Thread.yield(); });
          thread.setUncaughtExceptionHandler((_, _) -> {});
          thread.start();
        }
      }
      """;

  @TempDir Path folder;
  private Path jar;
  private Application application;
  private ObjectType type;

  @BeforeEach
  void load() throws IOException {
    jar = Jars.compile(folder, "App", SOURCE, "-parameters");
    application = Application.load(List.of(jar));
    type = application.type("hoarder").orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hoard", "store", "announce", "give", "take", "spinAside"})
  void whateverTheOldCodeDid_itsStaticFieldsBecomeGarbage(String method) {
    for (int times = 0; times < 3; times++) {
      new TestObject(type).call(method, method.equals("take") ? "{'item':{'size':1}}" : "");
    }
    new TestObject(type).run("hoard");
    var hoard = (WeakReference<?>) System.getProperties().remove("hoard");

    application.reload();
    Application.forgetOldClasses();

    awaitCollection(hoard);
  }

  @Test
  void turnOfTheOldCodeEndsAfterTheReload_itsStaticFieldsStillBecomeGarbage() {
    try (var loop = new HostLoop("reload")) {
      awaitCollection(CompletableFuture.supplyAsync(this::hoardAcrossAReload, loop).join());
    }
  }

  private WeakReference<?> hoardAcrossAReload() {
    var old = new TestObject(type);
    old.call("hoard");
    application.reload();
    Application.forgetOldClasses();
    old.call("announce");
    return (WeakReference<?>) System.getProperties().remove("hoard");
  }

  private static void awaitCollection(WeakReference<?> hoard) {
    await()
        .atMost(Duration.ofSeconds(5))
        .dontCatchUncaughtExceptions()
        .until(
            () -> {
              System.gc();
              return hoard.refersTo(null);
            });
  }

  @Test
  void jarIsGoneFromDisk_theSameCodeIsLoadedAgain() throws IOException {
    new TestObject(type).run("hoard");
    Files.delete(jar);

    application.reload();

    assertThat(new TestObject(type).run("hoard")).isEqualTo(returned("1"));
    System.getProperties().remove("hoard");
  }
}
