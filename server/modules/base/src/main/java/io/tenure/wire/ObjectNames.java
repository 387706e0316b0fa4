package io.tenure.wire;

/** An object's full name is "type/name". The name may have slashes of its own. */
public final class ObjectNames {
  private ObjectNames() {}

  /** Returns an empty string if there is no slash. */
  public static String typeOf(String object) {
    return object.substring(0, Math.max(0, object.indexOf('/')));
  }

  /** Whether the name, which follows the type, begins so. Tenure's own objects never match. */
  public static boolean hasPrefix(String object, String prefix) {
    return object.startsWith(prefix, object.indexOf('/') + 1)
        && !object.equals(RegistryCalls.OBJECT);
  }
}
