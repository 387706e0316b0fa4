package io.tenure.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EffectTest {
  /** Every effect inherits them, and each would hide an application's own type of that name. */
  @Test
  void itsMemberTypes_areOnlyTheContext() {
    assertThat(Effect.class.getClasses()).containsExactly(Effect.Context.class);
  }
}
