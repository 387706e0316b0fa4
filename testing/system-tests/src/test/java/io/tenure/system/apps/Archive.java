package io.tenure.system.apps;

import io.tenure.api.DurableObject;
import java.util.List;

/** Runs whichever statement it is given. */
public final class Archive extends DurableObject {
  public Archive() {
    sql().migrate(1, "CREATE TABLE papers (id INTEGER PRIMARY KEY, text TEXT)");
  }

  public List<Object> run(String statement) {
    return sql().query(Object.class, statement);
  }
}
