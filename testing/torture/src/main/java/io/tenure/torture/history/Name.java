package io.tenure.torture.history;

/** An object of one of the Quillroom types. */
public record Name(String type, String name) {
  public static final String COUNTER = "counter";
  public static final String REGISTER = "register";
  public static final String CHAT = "chat";
  public static final String BOARD = "board";

  /** A counter whose additions take real work. */
  public static final String MILL = "mill";

  /** A counter that sets an alarm for each addition. */
  public static final String TIMER = "timer";

  /** A counter that keeps clearing a map, and deleting itself. */
  public static final String SCRATCHPAD = "scratchpad";

  /** A counter that calls another object for everything. */
  public static final String FORWARDER = "forwarder";

  /** A counter that keeps its value as the rows of a SQL database. */
  public static final String LOGBOOK = "logbook";

  public boolean is(String otherType) {
    return type.equals(otherType);
  }

  public boolean hasEvents() {
    return is(CHAT) || is(BOARD);
  }

  @Override
  public String toString() {
    return type + "/" + name;
  }
}
