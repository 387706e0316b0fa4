package io.tenure.runtime;

import io.tenure.runtime.shapes.DeclaredMigration;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import tools.jackson.databind.JsonNode;

/**
 * The part of an application that runs in processes of its own: one built TypeScript project. The
 * module {@code script} provides it, and is built on this one. Any thread may use it.
 */
public interface ScriptCode {
  /** Tells such code from jars. */
  interface Opener {
    /** Empty only in the tests of modules that do without scripts. */
    Optional<Opener> INSTALLED =
        ServiceLoader.load(Opener.class, Opener.class.getClassLoader()).findFirst();

    /**
     * Empty if the file is an ordinary jar. No process is left running until {@link #start}.
     *
     * @throws ApplicationException if it cannot be served
     */
    Optional<? extends ScriptCode> open(Path file, Environment environment);
  }

  Map<String, ObjectType> types();

  /** What the build found out: each type's methods, and JSON schemas of their values. */
  JsonNode manifest();

  /** Runs its constructors in a process of its own, to learn which SQL migrations they declare. */
  List<DeclaredMigration> migrations();

  /** Names all the types that are deployed with it. This comes before any turn. */
  void setSiblings(Map<String, Class<?>> javaTypes, Map<String, ObjectType> scriptTypes);

  /**
   * Starts the first worker, which runs the top level of the project's modules.
   *
   * @throws ApplicationException if that fails
   */
  void start();

  /** Ends each process once it is idle. A later turn or effect still gets one. */
  void retire();

  /** The same code with processes of its own. The file is not read again. */
  ScriptCode copyFor(Environment environment);
}
