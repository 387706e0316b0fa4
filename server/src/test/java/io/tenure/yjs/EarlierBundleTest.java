package io.tenure.yjs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tenure.payload.YjsCalls;
import io.tenure.runtime.Application;
import io.tenure.runtime.TestObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A bundle brings its own worker. Release 0.4.0 has built this one from the source beside it. */
@Timeout(300)
class EarlierBundleTest {
  private static final Path BUNDLE =
      Path.of("src/test/resources/io/tenure/yjs/room-of-0.4.0/objects.zip");

  @Test
  void itsRoomHasOnClientCall_anEditIsSaved_andOnEditHearsOfIt()
      throws IOException, InterruptedException {
    boolean hasNode = new ProcessBuilder("sh", "-c", "command -v node").start().waitFor() == 0;
    assumeTrue(hasNode || "true".equals(System.getenv("CI")), "needs Node");
    var application = Application.load(List.of(BUNDLE));
    try {
      var room = new TestObject(application.type("guarded").orElseThrow());
      byte[] update = Updates.typing(1, 0, 5, 0).toByteArray();

      room.run(
          YjsCalls.of("edit"),
          "{'update':'%s'}".formatted(Base64.getEncoder().encodeToString(update)));

      assertThat(room.lastEvent()).isEqualTo(1);
      assertThat(room.call("edits")).isEqualTo("[" + update.length + "]");
    } finally {
      application.retireScripts();
    }
  }
}
