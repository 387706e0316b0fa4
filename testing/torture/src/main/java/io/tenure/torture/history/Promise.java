package io.tenure.torture.history;

/** What a run is judged by. */
public enum Promise {
  ONE_COPY("P0 One copy"),
  SAVED("P1 Saved"),
  LINEARIZABLE("P2 Linearizable"),
  FENCED("P3 Fenced"),
  AT_MOST_ONCE("P4 At most once"),
  BACK_IN_TIME("P5 Back in 10 s"),
  NO_AMNESIA("P6 No amnesia"),
  EVENTS("Events in order"),
  SOCKETS("Sockets"),
  ALARMS("Alarms"),
  MESSAGES("Messages"),
  CALLS("Atomic calls"),
  EFFECTS("Effects"),
  YJS("Yjs"),
  REPAIR("Repair"),
  OVERLOAD("Overload"),
  CONTRACT("Contract");

  private final String title;

  Promise(String title) {
    this.title = title;
  }

  public String title() {
    return title;
  }
}
