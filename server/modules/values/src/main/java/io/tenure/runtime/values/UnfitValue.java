package io.tenure.runtime.values;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import tools.jackson.core.JacksonException;

/**
 * A value cannot be stored, or what is stored does not fit the declared type. The message names the
 * members that lead to the trouble. It quotes no data, so a client may see it.
 */
public final class UnfitValue extends RuntimeException {
  private static final int MAX_PATH_LENGTH = 6;

  private final Deque<String> path = new ArrayDeque<>();

  private boolean needsAnotherJar;

  public UnfitValue(String reason) {
    this(reason, null);
  }

  UnfitValue(String reason, Throwable cause) {
    super(reason, cause, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }

  static UnfitValue forAnotherJar(String reason) {
    var unfit = new UnfitValue(reason);
    unfit.needsAnotherJar = true;
    return unfit;
  }

  /** Whether a value could not be written only because this jar lacks a member of it. */
  public boolean needsAnotherJar() {
    return needsAnotherJar;
  }

  /** Describes a failure of Jackson's, with the members that lead to it. */
  public static UnfitValue of(String reason, JacksonException cause) {
    var unfit = new UnfitValue(reason, cause);
    for (JacksonException.Reference step : cause.getPath().reversed()) {
      Object from = Objects.requireNonNullElse(step.from(), Object.class);
      Class<?> owner = from instanceof Class<?> type ? type : from.getClass();
      // A step into a map names a key, which is data.
      if (step.getPropertyName() != null && !Map.class.isAssignableFrom(owner)) {
        unfit.within(owner, step.getPropertyName());
      }
    }
    return unfit;
  }

  /** Records, while the stack unwinds, that the trouble lies within this member. */
  UnfitValue within(Class<?> owner, String member) {
    if (path.size() < MAX_PATH_LENGTH) {
      path.addFirst(nameOf(owner) + "." + member);
    }
    return this;
  }

  @Override
  public String getMessage() {
    return path.isEmpty()
        ? super.getMessage()
        : String.join(" > ", path) + ": " + super.getMessage();
  }

  /** The name by which the author of a class knows it. */
  static String nameOf(Class<?> type) {
    return type.isAnonymousClass() || type.isHidden() ? type.getName() : type.getSimpleName();
  }
}
