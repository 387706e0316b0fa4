package io.tenure.bench.workload;

import java.io.IOException;
import java.io.Reader;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A workload's file, as text: where it is found, what it inherits, and how it is resized. */
public record Settings(Map<String, String> values) {
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9})(ms|s|m|)");

  // With the offset among them, a smaller workload is an even sample of the larger one's ranks:
  // each object is as busy as it was.
  private static final List<String> SIZES =
      List.of(
          "rate",
          "objects.named",
          "objects.active",
          "objects.filled",
          "popularity.offset",
          "sockets",
          "deliveries",
          "crowd.sockets");

  public Settings {
    values = Collections.unmodifiableMap(new TreeMap<>(values));
  }

  /** Reads a file, or else the workload of that name in {@code folder}. */
  public static Settings load(String nameOrPath, Path folder) throws IOException {
    Path file = Path.of(nameOrPath);
    if (!Files.isRegularFile(file)) {
      file = folder.resolve(nameOrPath + ".properties");
    }
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(
          "the workload '%s' is neither a file nor a name in %s".formatted(nameOrPath, folder));
    }
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    }
    Map<String, String> own = new TreeMap<>();
    properties.forEach((key, value) -> own.put(key.toString(), value.toString().strip()));
    String base = own.remove("base");
    return base == null ? new Settings(own) : load(base, folder).with(own);
  }

  public Settings with(Map<String, String> changes) {
    Map<String, String> changed = new TreeMap<>(values);
    changes.forEach(
        (key, value) -> {
          if (changed.put(key, value) == null) {
            throw new IllegalArgumentException(
                "there is no setting '%s', only %s".formatted(key, values.keySet()));
          }
        });
    return new Settings(changed);
  }

  /** Changes the rate, the objects and the sockets together. */
  public Settings scaled(double factor) {
    Settings scaled = this;
    for (String key : SIZES) {
      scaled = values.containsKey(key) ? scaled.times(key, factor) : scaled;
    }
    return scaled;
  }

  /** What falls to one of so many generators. */
  public Settings sharedAmong(int generators) {
    if (count("objects.active", 1) < generators) {
      throw new IllegalArgumentException(
          "%d generators cannot share this workload: each needs an active object of its own"
              .formatted(generators));
    }
    double share = 1.0 / generators;
    return scaled(share)
        .times("clients", share)
        .times("connections", share)
        .times("kill.connections", share);
  }

  private Settings times(String key, double factor) {
    BigDecimal product = new BigDecimal(number(key) * factor, new MathContext(10));
    return with(Map.of(key, product.stripTrailingZeros().toPlainString()));
  }

  public String text(String key) {
    String value = values.get(key);
    if (value == null) {
      throw new IllegalArgumentException("the workload does not set '%s'".formatted(key));
    }
    return value;
  }

  String oneOf(String key, String either, String or) {
    if (!text(key).equals(either) && !text(key).equals(or)) {
      throw bad(key, either + " or " + or);
    }
    return text(key);
  }

  public double number(String key) {
    if (!text(key).matches("\\d+(\\.\\d+)?")) {
      throw bad(key, "a number");
    }
    return Double.parseDouble(text(key));
  }

  public int count(String key, int least) {
    double count = Math.ceil(number(key));
    if (count < least || count > 1e9) {
      throw bad(key, "from %d to a billion".formatted(least));
    }
    return (int) count;
  }

  public double share(String key) {
    if (number(key) > 1) {
      throw bad(key, "from 0 to 1");
    }
    return number(key);
  }

  public Duration duration(String key) {
    Matcher matcher = DURATION.matcher(text(key));
    if (!matcher.matches()) {
      throw bad(key, "a duration like 30s");
    }
    long amount = Long.parseLong(matcher.group(1));
    return switch (matcher.group(2)) {
      case "ms" -> Duration.ofMillis(amount);
      case "m" -> Duration.ofMinutes(amount);
      default -> Duration.ofSeconds(amount);
    };
  }

  IllegalArgumentException bad(String key, String wanted) {
    return new IllegalArgumentException(
        "the setting '%s' must be %s, not '%s'".formatted(key, wanted, text(key)));
  }
}
