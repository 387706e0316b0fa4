package io.tenure.bench.flood;

import io.tenure.bench.workload.Settings;

/** The settings of a flood, which {@code hot-flood.properties} explains. */
record FloodSettings(
    int objects,
    int workMicros,
    double capacity,
    int rampSeconds,
    double firstRate,
    double overload,
    double calm,
    int calmSeconds,
    int floodSeconds,
    int aftermathSeconds,
    int connections,
    int sockets,
    int window,
    double socketShare,
    double remoteShare,
    int attempts,
    long patienceNanos,
    int lightClients,
    double lightRate,
    int bystanders,
    double bystanderRate) {

  static FloodSettings of(Settings settings) {
    return new FloodSettings(
        settings.count("objects", 1),
        settings.count("work-micros", 0),
        settings.number("capacity"),
        seconds(settings, "ramp"),
        settings.count("ramp.first-rate", 1),
        settings.number("overload"),
        settings.share("calm"),
        seconds(settings, "warm-up"),
        seconds(settings, "duration"),
        seconds(settings, "aftermath"),
        settings.count("connections", 1),
        settings.count("sockets", 1),
        settings.count("window", 1),
        settings.share("share.socket"),
        settings.share("share.remote"),
        settings.count("attempts", 1),
        settings.duration("patience").toNanos(),
        settings.count("light", 2),
        settings.number("light.rate"),
        settings.count("bystanders", 1),
        settings.number("bystanders.rate"));
  }

  private static int seconds(Settings settings, String key) {
    return (int) Math.max(1, settings.duration(key).toSeconds());
  }

  int floodEndSecond() {
    return calmSeconds + floodSeconds;
  }

  int totalSeconds() {
    return floodEndSecond() + aftermathSeconds;
  }
}
