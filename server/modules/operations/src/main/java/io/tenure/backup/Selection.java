package io.tenure.backup;

import io.tenure.wire.ObjectNames;
import io.tenure.wire.RegistryCalls;
import java.util.Optional;
import java.util.Set;

/**
 * The objects that a command is about.
 *
 * @param names as "type/name". Empty if they are not named one by one
 * @param prefix with which all of them begin
 * @param needsKeys whether their idempotency keys are wanted too
 * @param needsRegistry whether the object that stores the cluster's code is wanted too
 */
public record Selection(
    Optional<Set<String>> names, String prefix, boolean needsKeys, boolean needsRegistry) {
  /** All that a whole cluster needs. */
  public static final Selection EVERYTHING = new Selection(Optional.empty(), "", true, true);

  public static final Selection NOTHING = of(Set.of());

  public static Selection of(Set<String> objects) {
    return new Selection(Optional.of(objects), "", false, false);
  }

  /** Without a type, all objects but Tenure's own, whose types begin with a dot. */
  public static Selection ofType(Optional<String> type) {
    return new Selection(Optional.empty(), type.map(it -> it + "/").orElse(""), false, false);
  }

  /** Whether an application's type could have this name. */
  public static boolean isType(String name) {
    return name.matches("[^/.][^/]*");
  }

  public Selection withRegistry() {
    return new Selection(names, prefix, needsKeys, true);
  }

  boolean mayIncludeNamesWith(String start) {
    return names.isEmpty() || names.get().stream().anyMatch(it -> ObjectNames.hasPrefix(it, start));
  }

  public boolean includes(String object) {
    if (needsRegistry && object.equals(RegistryCalls.OBJECT)) {
      return true;
    } else if (names.isPresent()) {
      return names.get().contains(object);
    }
    return object.startsWith(prefix) && (needsKeys || !object.startsWith("."));
  }
}
