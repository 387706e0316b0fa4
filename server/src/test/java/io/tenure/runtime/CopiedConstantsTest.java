package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.ValueCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** See journal/bugs/some-constants-come-back-as-copies.md. */
class CopiedConstantsTest {
  record Money(long cents) {
    static final Money NONE = new Money(0);
  }

  static final class Plan {
    static final Plan FREE = new Plan(List.of("read"));

    final List<String> rights;

    Plan(List<String> rights) {
      this.rights = rights;
    }
  }

  @Test
  void constantIsARecordOrHoldsACollection_itComesBackAsItself_expectedToFail() {
    for (Object constant : List.of(Money.NONE, Plan.FREE)) {
      var codec =
          new ValueCodec(new DeclaredTypes(getClass().getClassLoader()), constant.getClass());

      assertThat(codec.decode(codec.encode(constant, 1)))
          .isNotSameAs(constant)
          .usingRecursiveComparison()
          .isEqualTo(constant);
    }
  }
}
