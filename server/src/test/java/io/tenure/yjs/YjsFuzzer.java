package io.tenure.yjs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.fuzz.Piece;
import java.util.Map;
import java.util.Optional;

/**
 * Any bytes as a frame of the y-websocket protocol. Either they are refused as malformed, or they
 * survive all that an edge and a host then do with them.
 */
public final class YjsFuzzer {
  private YjsFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    Messages.Message message;
    var merged = new MergedUpdates();
    Optional<ByteString> presence = Optional.empty();
    try {
      message = Messages.parse(ByteString.copyFrom(Piece.expanded(input)));
      switch (message.kind()) {
        case STATE -> merged.since(StateVector.decode(message.body(), merged::knows));
        case AWARENESS -> presence = new Awareness().received(message.body());
        case UPDATE, MISSING_UPDATES -> {
          for (var parts = new UpdateSplitter(message.body()); parts.hasNext(); ) {
            merged.add(parts.next());
          }
        }
        case OTHER -> {}
      }
    } catch (MalformedException _) {
      return;
    }
    presence
        .flatMap(own -> new Awareness().show(Map.of("socket", own)))
        .ifPresent(shown -> assertThat(new Awareness().received(shown)).isPresent());
    assertThat(merged.add(merged.since(new StateVector()))).as("news to itself").isFalse();
    ByteString whole = merged.since(new StateVector());
    var pages = new JoinedPages();
    pages.add(whole);
    assertThat(pages.finish(whole)).isEqualTo(whole);
    var compacted = new MergedUpdates();
    compacted.addDeletionsOf(merged.outline());
    merged.compactedStructs(100).forEach(compacted::add);
    assertThat(compacted.outline()).isEqualTo(merged.outline());
  }
}
