package io.tenure.runtime.sql;

import io.tenure.runtime.Violation;
import java.lang.foreign.Arena;
import java.lang.foreign.SymbolLookup;
import java.util.List;
import java.util.Optional;

/** Finds the system's SQLite and checks it. Nothing native is loaded until somebody asks. */
public final class SqliteLibrary {
  private static final String PROPERTY = "tenure.sqlite";
  private static final int LEAST_VERSION = 3_037_000;
  private static final String ADVICE =
      ". Install SQLite 3.37 or later with FTS5 (on Debian, the package libsqlite3-0), or name the"
          + " library's file with -D"
          + PROPERTY;

  /** Either is null. */
  private record Found(SymbolLookup symbols, String problem) {
    static final Found ONCE =
        load(
            System.getProperty(PROPERTY) != null
                ? List.of(System.getProperty(PROPERTY))
                : List.of("libsqlite3.so.0", System.mapLibraryName("sqlite3")));
  }

  private SqliteLibrary() {}

  /** Why this process cannot run SQL, and what to do about it. Empty if it can. */
  public static Optional<String> problem() {
    return Optional.ofNullable(Found.ONCE.problem);
  }

  static void require() {
    if (Found.ONCE.problem != null) {
      throw Violation.jarMismatch(Found.ONCE.problem, null);
    }
  }

  static Native.Function function(String name) {
    return functionIn(Found.ONCE.symbols, name);
  }

  private static Native.Function functionIn(SymbolLookup symbols, String name) {
    return new Native.Function(symbols.findOrThrow("sqlite3_" + name));
  }

  private static Found load(List<String> files) {
    for (String file : files) {
      try {
        SymbolLookup symbols = SymbolLookup.libraryLookup(file, Arena.global());
        String flaw = flawOf(symbols);
        return flaw == null ? new Found(symbols, null) : new Found(null, file + flaw + ADVICE);
      } catch (IllegalArgumentException _) {
        // There is no such library, but the next name may find one.
      }
    }
    return new Found(null, "the library " + files.getFirst() + " cannot be loaded" + ADVICE);
  }

  private static String flawOf(SymbolLookup symbols) {
    if (symbols.find("sqlite3_libversion").isEmpty()) {
      return " is not SQLite";
    } else if ((int) functionIn(symbols, "libversion_number").call(0) < LEAST_VERSION) {
      return " is too old: " + Native.getString(functionIn(symbols, "libversion").call(0));
    } else if ((int) functionIn(symbols, "threadsafe").call(0) == 0) {
      return " was built for a single thread";
    }
    try (Arena arena = Arena.ofConfined()) {
      long option = arena.allocateFrom("ENABLE_FTS5").address();
      boolean hasIt = (int) functionIn(symbols, "compileoption_used").call(option) != 0;
      return hasIt ? null : " was built without FTS5";
    }
  }
}
