package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.ValueCodec;
import org.junit.jupiter.api.Test;

class ChangedConstantTest {
  abstract static class Amount {
    final int cents;

    Amount(int cents) {
      this.cents = cents;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Amount that && cents == that.cents;
    }

    @Override
    public int hashCode() {
      return cents;
    }
  }

  interface Before {
    final class Fee extends Amount {
      static final Fee USUAL = new Fee(5);

      Fee(int cents) {
        super(cents);
      }
    }

    record Item(String name) {}

    record Order(Item item, Fee fee) {}
  }

  interface After {
    final class Fee extends Amount {
      static final Fee USUAL = new Fee(9);

      Fee(int cents) {
        super(cents);
      }
    }

    record Item(String name, int cents) {}

    record Order(Item item, Fee fee) {}
  }

  @Test
  void anotherClassHasGainedAMemberOfTheSameName_theStoredContentsAreKept() {
    var types = new DeclaredTypes(getClass().getClassLoader());
    var order = new Before.Order(new Before.Item("tea"), Before.Fee.USUAL);
    var stored = new ValueCodec(types, Before.Order.class).encode(order, 1);

    var read = (After.Order) new ValueCodec(types, After.Order.class).decode(stored);

    assertThat(read.fee().cents).isEqualTo(5);
  }
}
