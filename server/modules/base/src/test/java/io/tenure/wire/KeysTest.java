package io.tenure.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class KeysTest {
  private static final String KEY = "01a3185c-5f0e-7d29-b467-89abcdef0123";

  @Test
  void aUuidV7_givesItsTimeAndTheRestOfItsBytes() {
    assertThat(Keys.timeOf(KEY)).isEqualTo(0x01a3185c5f0eL);
    assertThat(Keys.timeOf(KEY.toUpperCase(Locale.ROOT))).isEqualTo(0x01a3185c5f0eL);
    assertThat(HexFormat.of().formatHex(Keys.bytesAfterTime(KEY)))
        .isEqualTo("7d29b46789abcdef0123");
  }

  @Test
  void aKeyWithAnyOneCharacterChanged_hasATimeOnlyIfItIsStillAUuidV7() {
    for (int at = 0; at < KEY.length(); at++) {
      for (char other = 0; other < 300; other++) {
        String key = KEY.substring(0, at) + other + KEY.substring(at + 1);
        boolean isUuid =
            key.matches("(?i)[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");
        assertThat(Keys.timeOf(key) != Keys.NO_TIME).as(key).isEqualTo(isUuid);
      }
    }
  }
}
