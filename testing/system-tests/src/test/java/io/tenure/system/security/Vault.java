package io.tenure.system.security;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;

/** Uses a configured secret without passing it on, and tells who is calling. */
public final class Vault extends DurableObject {
  private final Cell<Integer> secretsLength = cell("secretsLength", 0);

  public int open() {
    secretsLength.set(config("secret").length());
    return secretsLength.get();
  }

  public void askForAMissingValue() {
    config("missing");
  }

  public String whoCalls() {
    return callingObject().map(Object::toString).orElse("a client");
  }
}
