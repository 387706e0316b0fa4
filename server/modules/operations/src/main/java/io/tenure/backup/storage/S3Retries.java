package io.tenure.backup.storage;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.nio.file.FileSystemException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;

/**
 * Repeats a request to an S3 store for as long as its failure may pass. The SDK's own retries end
 * within a second, and do not cover a download that breaks off, which is too little for a command
 * that may have run for hours.
 */
final class S3Retries {
  /** A whole request, with the reading of its answer. It must be safe to repeat. */
  interface Request<T> {
    T make() throws IOException;
  }

  private static final int MOST_UNEXPLAINED = 5;
  private static final long FIRST_PAUSE_MILLIS = 250;
  private static final long LONGEST_PAUSE_MILLIS = 15_000;

  /** An address at which nothing has ever answered is more likely mistyped than down. */
  private static final Duration PATIENCE_WITH_AN_ADDRESS = Duration.ofSeconds(15);

  /** 507 is a full store's, and with 520 to 524 Cloudflare says that the store has not answered. */
  private static final Set<Integer> PASSING_STATUSES =
      Set.of(408, 429, 500, 502, 503, 504, 507, 520, 521, 522, 523, 524);

  /** Failures that pass, although their status blames the client. */
  private static final Set<String> PASSING_CODES =
      Set.of(
          "BadDigest",
          "ConditionalRequestConflict",
          "IDPCommunicationError",
          "IncompleteBody",
          "OperationAborted",
          "RequestTimeout");

  private final Duration patience;
  private final Consumer<String> warnings;
  private volatile boolean hasAnswered;

  S3Retries(Duration patience, Consumer<String> warnings) {
    this.patience = patience;
    this.warnings = warnings;
  }

  /**
   * @param what the request in words, such as "read MANIFEST"
   */
  <T> T run(String what, Request<T> request) throws IOException {
    long startNanos = System.nanoTime();
    int unexplained = 0;
    for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      try {
        T result = request.make();
        hasAnswered = true;
        return result;
      } catch (IOException | UncheckedIOException | SdkException e) {
        if (e instanceof AwsServiceException) {
          hasAnswered = true;
        }
        String failure = "cannot " + what + ": " + e.getMessage();
        if (!isWorthRepeating(e, Duration.ofNanos(System.nanoTime() - startNanos))
            && !(isUnexplained(e) && ++unexplained <= MOST_UNEXPLAINED)) {
          throw new IOException(failure, e);
        }
        warnings.accept("Trying again, since the command " + failure);
        // Jitter keeps requests that were refused together from returning together.
        sleep(Duration.ofMillis(ThreadLocalRandom.current().nextLong(pause / 2, pause)));
      }
    }
  }

  private boolean isWorthRepeating(Exception failure, Duration spent) {
    if (spent.compareTo(patience) >= 0 || Thread.currentThread().isInterrupted()) {
      return false;
    } else if (failure instanceof AwsServiceException refusal) {
      return PASSING_STATUSES.contains(refusal.statusCode())
          || refusal.isThrottlingException()
          || codeOf(refusal).filter(PASSING_CODES::contains).isPresent();
    } else if (!hasAnswered
        && stemsFrom(failure, ConnectException.class, UnknownHostException.class)) {
      return spent.compareTo(PATIENCE_WITH_AN_ADDRESS) < 0;
    }
    return stemsFrom(failure, IOException.class)
        && !stemsFrom(
            failure,
            CertificateException.class,
            FileSystemException.class,
            FileNotFoundException.class);
  }

  /** A refusal without a code has broken off, or does not come from a store. */
  private static boolean isUnexplained(Exception failure) {
    return failure instanceof AwsServiceException refusal && codeOf(refusal).isEmpty();
  }

  private static Optional<String> codeOf(AwsServiceException refusal) {
    return Optional.ofNullable(refusal.awsErrorDetails()).map(it -> it.errorCode());
  }

  private static boolean stemsFrom(Throwable failure, Class<?>... kinds) {
    return Stream.iterate(failure, cause -> cause != null, Throwable::getCause)
        .anyMatch(cause -> Stream.of(kinds).anyMatch(kind -> kind.isInstance(cause)));
  }

  static void sleep(Duration pause) throws InterruptedIOException {
    try {
      Thread.sleep(pause);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
