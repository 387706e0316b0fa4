package io.tenure.system.backup;

import io.tenure.api.DurableObject;

/** Each name has an SQL migration of its own. */
public final class Tenant extends DurableObject {
  public Tenant() {
    sql().migrate(1, "CREATE TABLE notes (owner DEFAULT '%s')".formatted(name()));
  }

  public long add() {
    sql().execute("INSERT INTO notes DEFAULT VALUES");
    return sql().query(Long.class, "SELECT count(*) FROM notes").getFirst();
  }
}
