package io.tenure.security;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A credential that is read from files, and read again when they change, so that it can be rotated
 * without a restart.
 *
 * <p>Files that cannot be used stop a node from starting. Later they only cause a warning, and the
 * last good value stays in use: an operator may have replaced a key and not yet its certificate.
 * The files are compared by content, because Kubernetes and others replace them by swapping a
 * symbolic link, which file watchers and modification times both miss.
 *
 * <p>A list of keys or tokens fails closed instead: see {@link #orWhenEmptied}.
 */
public final class Reloading<T> implements Supplier<T> {
  private static final Logger log = LoggerFactory.getLogger(Reloading.class);
  private static final ScheduledExecutorService POLLER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("credentials").daemon().factory());

  /** A file that is being rewritten in place is empty for a moment too. */
  private static final int CHECKS_UNTIL_EMPTIED = 3;

  /** Reads the files, and throws if they cannot be used. */
  public interface Loader<T> {
    T load() throws IOException, GeneralSecurityException;
  }

  /** Says which part of a list is still in its files, when those cannot be used as a whole. */
  public interface Remainder<T> {
    T of(T former) throws IOException;
  }

  /** A missing file, an unreadable one and an empty one all differ. */
  private record Contents(ByteBuffer bytes, String failure) {}

  private final String description;
  private final List<Path> files;
  private final Loader<T> loader;
  private List<Contents> loadedContents;
  private volatile String lastFailure = "";
  private volatile T value;

  /** Null if the last good value stays in use however long the files are empty. */
  private T whenEmptied;

  private Remainder<T> remainder = _ -> whenEmptied;

  /** The unusable contents to which the value was last cut down, or null. */
  private List<Contents> prunedFor;

  private int failedChecks;

  /** Throws an IllegalArgumentException that says what is wrong, if the first load fails. */
  public Reloading(String description, List<Path> files, Loader<T> loader) {
    this.description = description;
    this.files = files;
    this.loader = loader;
    try {
      loadedContents = contents();
      value = loader.load();
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      throw new IllegalArgumentException("cannot use " + description + ": " + reasonOf(e), e);
    }
  }

  /** The value to use once the files have been missing, empty or malformed for two seconds. */
  public synchronized Reloading<T> orWhenEmptied(T none) {
    whenEmptied = none;
    return this;
  }

  /** Spares what a malformed list still has, so that a typo does not shut everybody out. */
  public synchronized Reloading<T> keeping(Remainder<T> stillListed) {
    remainder = stillListed;
    return this;
  }

  /** For an operator, while the files cannot be used. Any thread may ask, and none waits. */
  public Optional<String> trouble() {
    return Optional.of(lastFailure)
        .filter(reason -> !reason.isEmpty())
        .map(reason -> "cannot use " + description + ": " + reason);
  }

  /** From now on the files are checked once a second. */
  public Reloading<T> watched() {
    POLLER.scheduleWithFixedDelay(this::reloadIfChanged, 1, 1, SECONDS);
    return this;
  }

  @Override
  public T get() {
    return value;
  }

  public synchronized void reloadIfChanged() {
    try {
      List<Contents> contents = contents();
      if (!contents.equals(loadedContents)) {
        value = loader.load();
        loadedContents = contents;
        log.info("Reloaded {}", description);
      }
      lastFailure = "";
      failedChecks = 0;
      prunedFor = null;
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      if (!lastFailure.equals(reasonOf(e))) {
        lastFailure = reasonOf(e);
        log.warn(
            "Cannot reload {}, so {}: {}",
            description,
            whenEmptied == null
                ? "what was there before stays in use"
                : "those that it no longer shows are refused",
            lastFailure);
      }
      if (whenEmptied != null && ++failedChecks >= CHECKS_UNTIL_EMPTIED) {
        prune();
      }
    }
  }

  private void prune() {
    List<Contents> contents = contents();
    if (!contents.equals(prunedFor)) {
      prunedFor = contents;
      loadedContents = List.of();
      try {
        value = remainder.of(value);
      } catch (IOException | RuntimeException _) {
        value = whenEmptied;
      }
    }
  }

  private List<Contents> contents() {
    return files.stream().map(Reloading::contentsOf).toList();
  }

  private static Contents contentsOf(Path file) {
    try {
      return new Contents(ByteBuffer.wrap(Files.readAllBytes(file)), "");
    } catch (IOException e) {
      // The loader reports this, unless it can do without the file.
      return new Contents(ByteBuffer.allocate(0), reasonOf(e));
    }
  }

  /** In words for an operator. The message of a file system exception is often just a path. */
  public static String reasonOf(Exception failure) {
    return switch (failure) {
      case NoSuchFileException missing -> "there is no file " + missing.getFile();
      case FileSystemException other -> other.toString();
      default -> String.valueOf(failure.getMessage());
    };
  }
}
