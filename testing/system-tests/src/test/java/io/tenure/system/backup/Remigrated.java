package io.tenure.system.backup;

import io.tenure.api.DurableObject;

/** Two versions of a type, whose first SQL migrations differ. */
public final class Remigrated {
  private Remigrated() {}

  public static final class First {
    private First() {}

    public static final class Drawer extends DurableObject {
      public Drawer() {
        sql().migrate(1, "CREATE TABLE coins (euros)");
      }

      public void add() {
        sql().execute("INSERT INTO coins VALUES (5)");
      }
    }
  }

  public static final class Second {
    private Second() {}

    public static final class Drawer extends DurableObject {
      public Drawer() {
        sql().migrate(1, "CREATE TABLE coins (cents)");
      }

      public void add() {
        sql().execute("INSERT INTO coins VALUES (500)");
      }
    }
  }
}
