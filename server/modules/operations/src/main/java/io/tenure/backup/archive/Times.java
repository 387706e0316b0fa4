package io.tenure.backup.archive;

import static java.time.ZoneOffset.UTC;

import io.tenure.backup.BackupException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;

/** The archive's times, which are nanoseconds since 1970. */
public final class Times {
  /** Matches a time in a file's name. Such names sort as their times do. */
  static final String IN_NAME = "([0-9]{8}T[0-9]{6}\\.[0-9]{9}Z)";

  private static final DateTimeFormatter NAME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.nnnnnnnnn'Z'").withZone(UTC);

  private Times() {}

  public static long now() {
    return of(Instant.now());
  }

  /** Takes ISO 8601 with an offset. */
  public static long parse(String text) throws BackupException {
    try {
      return of(OffsetDateTime.parse(text).toInstant());
    } catch (DateTimeException | ArithmeticException _) {
      throw new BackupException(
          "'%s' is not a time with its zone, like 2027-01-10T08:30:00Z".formatted(text));
    }
  }

  public static Instant instant(long time) {
    return Instant.EPOCH.plusNanos(time);
  }

  static String inName(long time) {
    return NAME.format(instant(time));
  }

  static long fromName(String text) {
    return of(Instant.from(NAME.parse(text)));
  }

  private static long of(Instant instant) {
    return Duration.between(Instant.EPOCH, instant).toNanos();
  }
}
