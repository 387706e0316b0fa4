package io.tenure.api.spi;

import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.exc.MismatchedInputException;

/** A member cannot be taken. The reason quotes no data, so a client may see it. */
public final class RefusedMember extends MismatchedInputException {
  private static final long serialVersionUID = 1;

  private final String predicate;

  public RefusedMember(
      DeserializationContext context, Class<?> owner, String member, String predicate) {
    super(context.getParser(), "'" + member + "' " + predicate);
    this.predicate = predicate;
    prependPath(owner, member);
  }

  /** What is wrong with the member, such as "may not be null". */
  public String predicate() {
    return predicate;
  }
}
