package io.tenure.dev;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassCacheTest {
  @TempDir Path folder;

  @Test
  void nodesAreStillWritingTheirLists_wholeLinesOfOurOwnClassesAreTakenOnce() throws IOException {
    Files.writeString(
        folder.resolve("pid1.classes"),
        """
        java/lang/Object id: 0
        io/tenure/Edge id: 1
        Counter id: 2 super: 0 source: /home/ann/app.jar
        @lambda-proxy io/tenure/Edge run ()Ljava/lang/Runnable;
        io/tenure/Ha\
        """);
    Files.writeString(
        folder.resolve("pid2.classes"), "java/lang/Object id: 0\nio/tenure/Store id: 1\n");

    assertThat(ClassCache.classesIn(folder))
        .containsExactlyInAnyOrder(
            "java/lang/Object",
            "io/tenure/Edge",
            "@lambda-proxy io/tenure/Edge run ()Ljava/lang/Runnable;",
            "io/tenure/Store");
  }

  @Test
  void userHasChosenAnArchive_nodesGetNoOptionThatWouldClash() {
    var cache =
        new ClassCache(folder, folder.resolve("a.jar"), folder, List.of("-XX:AOTCache=own.aot"));

    assertThat(cache.nodeOptions()).isEmpty();
  }
}
