package io.tenure.runtime.sql;

import io.tenure.api.DurableObject;
import io.tenure.api.Sql;
import io.tenure.api.spi.ClassFiles;
import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.SqlEngine;
import io.tenure.runtime.UserObject;
import io.tenure.runtime.loading.BrokenClasses;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What the databases of one type share. It goes when the type's classes do. */
public final class TypeSql implements SqlEngine.Databases {
  final Migrations noMigrations = Migrations.none();

  private final Map<Class<?>, RowType> rowTypes = new ConcurrentHashMap<>();

  /**
   * Loads SQLite if the class calls {@code sql()}, and not otherwise.
   *
   * @throws ApplicationException if it does, and the library is missing or unfit
   */
  public TypeSql(Class<?> objectClass) {
    this(objectClass.getName(), callsSql(objectClass));
  }

  /** The same for code that is not a Java class. */
  public TypeSql(String codeName, boolean usesSql) {
    if (!usesSql) {
      return;
    } else if (SqliteLibrary.problem().isPresent()) {
      throw new ApplicationException(
          codeName + " uses SQL, but " + SqliteLibrary.problem().orElseThrow());
    }
    BrokenClasses.initialiseAllBeside(TypeSql.class);
  }

  @Override
  public ObjectSql open(UserObject object, InstantSource clock) {
    return new ObjectSql(object, this, clock);
  }

  static boolean callsSql(Class<?> type) {
    return type != null
        && type != DurableObject.class
        && (ClassFiles.refersToMethod(type, "sql", "()" + Sql.class.descriptorString())
            || callsSql(type.getSuperclass()));
  }

  RowType rowType(Class<?> type) {
    RowType known = rowTypes.get(type);
    if (known == null) {
      // An enum's initialiser is the user's code, and must not run under the map's lock.
      known = new RowType(type);
      rowTypes.put(type, known);
    }
    return known;
  }
}
