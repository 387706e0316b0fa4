package io.tenure.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.raft.core.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica starts empty, is let in with a floor, and crashes before its marker has gone. */
class RefillMarkerTest {
  private static final Position FLOOR = new Position(3, 196);

  @TempDir Path folder;

  @BeforeEach
  void letIn() throws IOException {
    Files.createDirectory(folder.resolve("meta"));
    var marker = new RefillMarker(folder, Position.EMPTY);
    marker.update(/* isOver= */ false, Position.EMPTY, 0, true);
    marker.noteFloor(FLOOR);
  }

  @Test
  void itsLogHasReachedTheFloor_itIsNotEmptied() {
    assertThat(new RefillMarker(folder, FLOOR).isEmptied()).isFalse();
  }

  @Test
  void itsLogIsBelowTheFloor_itIsStillEmptied() {
    assertThat(new RefillMarker(folder, new Position(3, 195)).isEmptied()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "3 19"})
  void theNoteIsMissingOrTorn_itIsStillEmptied(String note) throws IOException {
    Files.writeString(folder.resolve("meta/refilling"), note);

    assertThat(new RefillMarker(folder, FLOOR).isEmptied()).isTrue();
  }
}
