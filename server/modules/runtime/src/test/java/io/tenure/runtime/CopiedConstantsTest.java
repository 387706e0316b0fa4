package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Constants that cannot come back as themselves. */
class CopiedConstantsTest {
  record Money(long cents) {
    static final Money NONE = new Money(0);
  }

  record Cart(List<String> items, Object owner) {
    static final Cart EMPTY = new Cart(List.of(), Role.GUEST);
  }

  static final class Role {
    static final Role GUEST = new Role();
  }

  static final class Plan {
    static final Plan FREE = new Plan(List.of("read"));

    final List<String> rights;

    Plan(List<String> rights) {
      this.rights = rights;
    }
  }

  static final class Settings {
    static final Settings DEFAULT = new Settings();

    final List<String> names = new ArrayList<>();
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Key(byte[] bytes) {
    static final Key NONE = new Key(new byte[0]);
  }

  record Offer(List<Plan> plans) {}

  @Test
  void copyIsEqual_theConstantIsStored_andTheCopysCollectionCanBeAddedTo() {
    var cart = (Cart) Route.STATE.carry(Cart.EMPTY, Cart.class);

    assertThat(Route.STATE.carry(Money.NONE, Money.class)).isEqualTo(Money.NONE);
    assertThat(cart).isEqualTo(Cart.EMPTY);
    assertThat(cart.items().add("tea")).isTrue();
  }

  @Test
  void copyWouldBeUnequal_theConstantIsRefused() {
    assertRefused(Plan.FREE, "Plan.FREE");
    assertRefused(Settings.DEFAULT, "Settings.DEFAULT");
    assertRefused(Key.NONE, "Key.NONE");
    assertRefused(new Offer(List.of(Plan.FREE)), "Offer.plans: the constant Plan.FREE");
  }

  @Test
  void constantIsDeclaredInAnUnrelatedClass_itIsRefusedToo() {
    assertRefused(DistantConstants.TRIAL, "DistantConstants.TRIAL");
  }

  @Test
  void instanceOnlyLooksLikeAConstant_itIsStored() {
    assertThat(((Plan) Route.STATE.carry(new Plan(List.of("read")), Plan.class)).rights)
        .containsExactly("read");
  }

  private static void assertRefused(Object value, String constant) {
    assertThatThrownBy(() -> Route.STATE.carry(value, value.getClass()))
        .hasMessageContainingAll(constant, "does not equal it");
  }
}

final class DistantConstants {
  static final CopiedConstantsTest.Plan TRIAL = new CopiedConstantsTest.Plan(List.of("write"));

  private DistantConstants() {}
}
