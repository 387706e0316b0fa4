package io.tenure.host.code;

import io.tenure.runtime.ObjectType;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * The code that a host has at one time. A change of code makes a new one, so they are compared by
 * identity.
 */
public final class CodeVersion {
  /**
   * Stands for the deployment while the registry has yet to accept the shapes of a host's own jars.
   * It is below every mark of a shard, so the host runs nothing until it has caught up.
   */
  public static final long UNADMITTED = Long.MIN_VALUE;

  private final long deployment;
  private final BiFunction<String, String, Optional<ObjectType>> types;

  /**
   * Takes the number of the deployment, which is 0 before the first, and the type of each object by
   * its type's name and its "type/name". During a rollout, two names of one type may get different
   * classes.
   */
  public CodeVersion(long deployment, BiFunction<String, String, Optional<ObjectType>> types) {
    this.deployment = deployment;
    this.types = types;
  }

  public long deployment() {
    return deployment;
  }

  public ObjectType typeOf(String typeName, String object) {
    return types.apply(typeName, object).orElseGet(UnknownType::new);
  }
}
