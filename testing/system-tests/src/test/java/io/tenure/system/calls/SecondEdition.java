package io.tenure.system.calls;

/** A jar that has this class stands for a later version of {@link Shop}. */
final class SecondEdition {
  private SecondEdition() {}
}
