package io.tenure.host.code;

import io.tenure.runtime.ObjectType;
import java.util.Optional;
import java.util.function.Function;

/** Where a host gets its code. Any thread may use it. */
public interface CodeSource {
  CodeVersion present();

  /**
   * Reads the registry, and takes up its deployment. Then it runs the task, on any thread. The
   * reading begins after this call. While the code cannot be had, the task waits.
   */
  void catchUp(Runnable then);

  /** False for a host that is part of no cluster with a registry, as inside a unit test. */
  default boolean followsDeploys() {
    return true;
  }

  /** The same types for every name, given by their type names. */
  static CodeSource fixed(Function<String, Optional<ObjectType>> types) {
    var only = new CodeVersion(0, (typeName, _) -> types.apply(typeName));
    return new CodeSource() {
      @Override
      public CodeVersion present() {
        return only;
      }

      @Override
      public void catchUp(Runnable then) {
        then.run();
      }

      @Override
      public boolean followsDeploys() {
        return false;
      }
    };
  }
}
