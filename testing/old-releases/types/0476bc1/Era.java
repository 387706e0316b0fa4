package stored;

/** Tells code, and through it the test, whether the old release or the present one runs it. */
final class Era {
  private Era() {}

  static String now() {
    return System.getProperty("stored.era", "new");
  }

  static boolean isOld() {
    return now().equals("old");
  }
}
