package io.tenure.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GeographyTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;

  @ParameterizedTest
  @ValueSource(strings = {"30,80,150", "a-b=30,c-a=80,b-c=150"})
  void eitherFormOfRoundTrips_givesTheFloors(String roundTrips) {
    Geography geography = Geography.of(List.of("b"), roundTrips);

    assertThat(geography.writeFloorNanos(A, A)).isEqualTo(30_000_000);
    assertThat(geography.writeFloorNanos(B, C)).isEqualTo(230_000_000);
    assertThat(geography.readFloorNanos(A, A)).isZero();
    assertThat(geography.readFloorNanos(B, C)).isEqualTo(150_000_000);
    assertThat(geography.deliveryFloorNanos(B, A, C)).isEqualTo(85_000_000);
  }

  @Test
  void missingPair_isNamed() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Geography.of(List.of("a", "b", "c"), "a-b=30,a-c=80"))
        .withMessageContaining("b-c");
  }
}
