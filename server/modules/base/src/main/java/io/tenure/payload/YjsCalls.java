package io.tenure.payload;

import java.util.List;

/**
 * The calls that an edge makes for the editors of an application's own Yjs room. Each is a method
 * of the built-in document, in parentheses, so that no client can name it and pass by the room's
 * hooks.
 */
public final class YjsCalls {
  private static final String PREFIX = "yjs(";

  public static final List<String> READS = List.of(of("since"), of("life"), of("lacks"));

  private YjsCalls() {}

  /** Takes "type/name". */
  public static boolean isBuiltIn(String object) {
    return object.startsWith("yjs/");
  }

  public static String of(String documentsMethod) {
    return PREFIX + documentsMethod + ")";
  }

  public static boolean includes(String method) {
    return method.startsWith(PREFIX) && method.endsWith(")");
  }

  public static String documentsMethodOf(String call) {
    return call.substring(PREFIX.length(), call.length() - 1);
  }
}
