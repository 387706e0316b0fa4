package io.tenure.backup.open;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.backup.archive.ArchiveSettings;
import io.tenure.backup.archive.Place;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.wire.ClusterMap;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class OldCursorTest {
  private static final Path OLD = Path.of("../testing/old-releases/exports/a618a64b");

  private record InFolder(Path folder) implements ArchiveSettings {
    @Override
    public Optional<Place> placeOf(String jurisdiction) {
      return Optional.of(new Place(() -> new FolderStorage(folder)));
    }

    @Override
    public boolean declines(String jurisdiction) {
      return false;
    }

    @Override
    public Duration keep() {
      return Duration.ZERO;
    }

    @Override
    public long mostWaitingBytes() {
      return 0;
    }
  }

  @Test
  void anEarlierReleasesExportHasACursor_theFeedGoesOnFromItInThatReleasesArchive(
      @TempDir Path folder) throws Exception {
    String packed = OLD.resolve("archive.tar.xz").toString();
    assertThat(new ProcessBuilder("tar", "-xJf", packed, "-C", "" + folder).start().waitFor())
        .isZero();
    JsonNode summary = JsonMapper.shared().readTree(OLD.resolve("export/export.json"));
    var feed =
        new Feed(
            new InFolder(folder.resolve("archive")),
            () -> ClusterMap.newBuilder().setCluster(summary.get("cluster").asString()).build(),
            () -> completedFuture(Optional.empty()));

    String after = summary.get("cursor").asString();
    String page = "";
    for (int pages = 0; pages < 10 && !page.contains("\"object\""); pages++) {
      page =
          ((Feed.Outcome.Page) feed.read(new Feed.Request(after, Optional.empty(), "")).join())
              .lines()
              .toStringUtf8();
      after =
          JsonMapper.shared().readTree(page.lines().toList().getLast()).get("cursor").asString();
    }
    assertThat(page)
        .startsWith("{\"object\":\"till/later\"")
        .contains("\"value\":{\"owner\":\"ann\",\"amount\":9},\"version\":2}")
        .as("while the language is unknown, a value that may have marks has no version")
        .contains("\"value\":{\"$\":\"Date\",\"v\":5}}");
  }
}
