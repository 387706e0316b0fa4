package io.tenure.node;

import io.tenure.host.lease.IdleRelease;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

final class Durations {
  private static final Pattern FORM = Pattern.compile("([1-9][0-9]{0,5})(ms|s|m|h|d)");

  private Durations() {}

  /** One duration, or a range like 1m..5m. */
  static IdleRelease parseIdleRelease(String text) {
    String[] ends = text.split("\\.\\.", 2);
    return new IdleRelease(parse(ends[0]), parse(ends[ends.length - 1]));
  }

  static Duration parse(String text) {
    Matcher matcher = FORM.matcher(text);
    if (!matcher.matches()) {
      throw new TypeConversionException(
          "'" + text + "' is not a duration like 500ms, 20s, 5m or 1h");
    }
    long count = Long.parseLong(matcher.group(1));
    return switch (matcher.group(2)) {
      case "ms" -> Duration.ofMillis(count);
      case "s" -> Duration.ofSeconds(count);
      case "m" -> Duration.ofMinutes(count);
      case "d" -> Duration.ofDays(count);
      default -> Duration.ofHours(count);
    };
  }
}
