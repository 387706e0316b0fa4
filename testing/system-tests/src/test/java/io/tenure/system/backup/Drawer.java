package io.tenure.system.backup;

import io.tenure.api.DurableObject;

/** {@link Relabelled} has a version with another first migration. */
public final class Drawer extends DurableObject {
  public Drawer() {
    sql().migrate(1, "CREATE TABLE coins (euros)");
  }

  public void add() {
    sql().execute("INSERT INTO coins VALUES (5)");
  }
}
