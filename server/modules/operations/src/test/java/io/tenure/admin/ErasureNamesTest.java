package io.tenure.admin;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureNamesTest {
  @TempDir private Path folder;

  private List<String> read(String text, Charset charset) throws IOException, Contact.Failure {
    return ErasureNames.readFrom(Files.writeString(folder.resolve("list"), text, charset));
  }

  @Test
  void aListFromWindows_namesTheSameObjects() throws IOException, Contact.Failure {
    assertThat(read("\uFEFFchat/eu/jörg\r\n \r\nchat/ a%2F b\r\n", UTF_8))
        .containsExactly("chat/eu/jörg", "chat/ a%2F b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"chat/b ", " chat/b", "chat", "/b", "chat/", ".code/registry"})
  void aLineIsMistaken_itIsNamed(String line) {
    assertThatThrownBy(() -> read("chat/a\n" + line, UTF_8)).hasMessageStartingWith("line 2 of");
  }

  @Test
  void aListInUtf16_isRefused() {
    assertThatThrownBy(() -> read("chat/a", UTF_16)).hasMessageEndingWith("not text in UTF-8");
  }

  @Test
  void aNameIsMeasuredInBytes() {
    assertThat(ErasureNames.objectionTo("chat/" + "ö".repeat(128))).isEmpty();
    assertThat(ErasureNames.objectionTo("chat/x" + "ö".repeat(128))).isPresent();
  }
}
