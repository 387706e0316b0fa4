package io.tenure.backup.open;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.backup.Scratch;
import io.tenure.backup.open.LineReader.BadLine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LineReaderTest {
  private static final String NAME = "t/é€😀😀😀😀😀😀😀😀";

  @Test
  void aByteIsNotUtf8_allBeforeItsLineIsRead_andThatLineIsNamed(@TempDir Path folder)
      throws Exception {
    Path file = folder.resolve("lines");
    // In the last, the file ends within a character.
    for (String wrong : List.of(line("t/café") + "\n" + line("t/after"), "é\n", "Ã")) {
      for (int sound : List.of(0, 1, 2000)) {
        Files.write(file, IntStream.range(0, sound).mapToObj(i -> line(NAME + i)).toList());
        Files.writeString(file, wrong, ISO_8859_1, APPEND);
        try (var scratch = new Scratch();
            var lines = new LineReader(file, 1, Targets.terms(), scratch)) {
          for (int i = 0; i < sound; i++) {
            assertThat(lines.next().orElseThrow().object()).isEqualTo(NAME + i);
          }
          assertThatThrownBy(lines::next)
              .hasMessageContaining("UTF-8")
              .isInstanceOfSatisfying(
                  BadLine.class, it -> assertThat(it.number).isEqualTo(sound + 1));
        }
      }
    }
  }

  private static String line(String object) {
    return "{\"object\":\"%s\",\"entries\":[{\"cell\":\"a\",\"value\":1}]}".formatted(object);
  }
}
