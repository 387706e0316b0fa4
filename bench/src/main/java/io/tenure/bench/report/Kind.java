package io.tenure.bench.report;

/** The things whose waits are reported apart. */
public enum Kind {
  WARM_WRITE("warm write", "warmWrite"),
  COLD_WRITE("cold write", "coldWrite"),
  WARM_READ("warm read", "warmRead"),
  COLD_READ("cold read", "coldRead"),
  DELIVERY("delivery", "delivery");

  final String label;
  final String key;

  Kind(String label, String key) {
    this.label = label;
    this.key = key;
  }

  public static Kind of(boolean write, boolean cold) {
    if (write) {
      return cold ? COLD_WRITE : WARM_WRITE;
    }
    return cold ? COLD_READ : WARM_READ;
  }
}
