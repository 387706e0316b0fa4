package io.tenure.node;

import io.tenure.code.local.Applications;
import io.tenure.runtime.Application;
import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.Environment;
import io.tenure.runtime.loading.UnpackedLibraries;
import io.tenure.yjs.Yjs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a host's application, and with {@code --reload} loads it again whenever its files change.
 *
 * <p>Classes are read from a jar only as they are needed, and a build overwrites its jar in place.
 * So a host that reloads runs from private copies. A version that cannot be loaded is reported, and
 * the one before it carries on.
 */
final class AppReloader implements Applications {
  private static final Logger log = LoggerFactory.getLogger(AppReloader.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final AppOptions options;
  private List<String> loadedStamps;
  private List<String> polledStamps;

  /** The copies that the latest version to be loaded runs from. */
  private List<Path> copies = List.of();

  AppReloader(AppOptions options) {
    this.options = options;
  }

  Application load() {
    if (!options.reloads) {
      return loadFrom(options.jars);
    }
    loadedStamps = stamps();
    var fresh = new ArrayList<Path>();
    try {
      for (Path jar : options.jars) {
        fresh.add(
            Files.createTempFile(UnpackedLibraries.folder(), "app-", "-" + jar.getFileName()));
        Files.write(fresh.getLast(), Files.readAllBytes(jar));
      }
      Application loaded = loadFrom(fresh);
      // Turns that still run the old version have its jars open, and do not need their names.
      delete(copies);
      copies = List.copyOf(fresh);
      fresh.clear();
      return loaded;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot copy " + options.jars + ": " + e, e);
    } catch (ApplicationException e) {
      throw new ApplicationException(withOriginalPaths(e.getMessage(), fresh), e);
    } finally {
      delete(fresh);
    }
  }

  @Override
  public Environment readEnvironment() {
    return options.readEnvironment();
  }

  @Override
  public Application loadFrom(List<Path> jars) {
    Application loaded = Application.load(jars, options.readEnvironment());
    if (loaded.type(Yjs.TYPE).isPresent()) {
      throw new ApplicationException("the type 'yjs' is built in, so rename your class");
    }
    return loaded;
  }

  /** Passes each new version to {@code deploy}, on a thread of its own. */
  void watch(Consumer<Application> deploy) {
    if (options.reloads) {
      Thread poller = Thread.ofPlatform().name("reload").daemon().start(() -> keepPolling(deploy));
      // A process that is ending deletes its copies of the jars, and must not make them again.
      Runtime.getRuntime().addShutdownHook(new Thread(poller::interrupt));
    }
  }

  private void keepPolling(Consumer<Application> deploy) {
    try {
      while (true) {
        Thread.sleep(POLL_INTERVAL);
        poll(deploy);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Reloads once the files have changed, and then stayed the same from one poll to the next. */
  void poll(Consumer<Application> deploy) {
    if (!copies.stream().allMatch(Files::exists)) {
      // The system has cleaned its temporary folder. Libraries that scan the jar need a new copy.
      delete(copies);
      copies = List.of();
      loadedStamps = List.of();
    }
    List<String> stamps = stamps();
    boolean isSettled = !stamps.isEmpty() && stamps.equals(polledStamps);
    polledStamps = stamps;
    if (isSettled && !stamps.equals(loadedStamps)) {
      Application next;
      try {
        next = load();
        deploy.accept(next);
      } catch (RuntimeException e) {
        log.warn(
            "The earlier version keeps running, because the new one fails: {}", e.getMessage());
        return;
      }
      log.info("Reloaded the application and its configuration");
    }
  }

  /** Empty while a file is missing, as it is between a build's clean and its end. */
  private List<String> stamps() {
    try {
      var files = new ArrayList<>(options.jars);
      for (Path path : options.configFiles) {
        files.addAll(ConfigFiles.filesOf(path));
      }
      var stamps = new ArrayList<String>();
      for (Path file : files) {
        var about = Files.readAttributes(file, BasicFileAttributes.class);
        stamps.add(file + " " + about.size() + " " + about.lastModifiedTime());
      }
      return stamps;
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }

  private String withOriginalPaths(String message, List<Path> copied) {
    String plain = message;
    for (int i = 0; i < copied.size(); i++) {
      plain = plain.replace(copied.get(i).toString(), options.jars.get(i).toString());
    }
    return plain;
  }

  private static void delete(List<Path> files) {
    files.forEach(file -> file.toFile().delete());
  }
}
