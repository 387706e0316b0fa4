package io.tenure.backup;

/** What becomes of a past state's alarms whose time has passed. They may have rung meanwhile. */
public enum DueAlarms {
  RING,
  DROP
}
