package io.tenure.wire;

/**
 * A suspect is the turns of one object, or its effects, or one method of either. Hosts know it by a
 * hash.
 */
public final class Suspects {
  private Suspects() {}

  public static long of(String object, boolean isEffect) {
    return (Hashes.of(object) << 1) | (isEffect ? 1 : 0);
  }

  /** Only the runs of this method, or of this class of effect. */
  public static long narrowed(long suspect, int methodHash) {
    return suspect ^ (Hashes.mix(methodHash + 1L) << 1);
  }

  public static boolean isEffect(long suspect) {
    return (suspect & 1) == 1;
  }

  /** For callers and operators alike. A client chose the name, so it may not start a line. */
  public static String explain(Hold hold) {
    String ending =
        switch (hold.getCause()) {
          case OUT_OF_MEMORY -> "ran out of memory or threads";
          case CRASH -> "crashed";
          case EXIT -> "was made to exit";
          case UNKNOWN, UNRECOGNIZED -> "vanished, and not for the first time";
        };
    return "%s of %s are held back for up to %d s more, because one was running when the host %s %s"
        .formatted(
            isEffect(hold.getSuspect()) ? "effects" : "turns",
            hold.getObject(),
            hold.getSecondsLeft(),
            hold.getNode(),
            ending)
        .replaceAll("\\p{Cntrl}", "?");
  }
}
