package io.tenure.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunksTest {
  @ParameterizedTest
  @CsvSource({"3000, 0.05", "3000000, 0.8"})
  void textRepeatsOrNot_itShrinksAndAnyGzipReadsIt(int periodBytes, double largestRatio)
      throws IOException {
    byte[] noise = new byte[periodBytes];
    new SplittableRandom(1).nextBytes(noise);
    byte[] text = Base64.getEncoder().encode(noise);
    byte[] page = new byte[3_000_000];
    for (int i = 0; i < page.length; i++) {
      page[i] = text[i % periodBytes];
    }

    byte[] file = Chunks.compress(page);

    assertThat((double) file.length / page.length).isLessThan(largestRatio);
    assertThat(new GZIPInputStream(new ByteArrayInputStream(file)).readAllBytes()).isEqualTo(page);
  }
}
