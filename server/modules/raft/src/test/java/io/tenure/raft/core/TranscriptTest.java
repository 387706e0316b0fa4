package io.tenure.raft.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** With {@code -Draft.rewrite=true} it rewrites the transcripts, whose changes are then read. */
class TranscriptTest {
  static List<Path> transcripts() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("modules/raft/src/test/resources/raft"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("transcripts")
  void itsCommandsArePlayed_allHappensAsWritten(Path transcript) throws IOException {
    List<String> played = new Script().play(Files.readAllLines(transcript));
    if (Boolean.getBoolean("raft.rewrite")) {
      Files.write(transcript, played);
    }
    assertThat(String.join("\n", played) + "\n").isEqualTo(Files.readString(transcript));
  }
}
