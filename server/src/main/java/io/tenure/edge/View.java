package io.tenure.edge;

import com.google.protobuf.ByteString;
import io.tenure.wire.PresenceView;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/** Who is in a room, on its way to those who asked. */
public final class View {
  public final int count;

  /** Some or all of them: by id, the JSON that each last sent. */
  public final Map<String, ByteString> peers = new LinkedHashMap<>();

  private ByteString encoded;

  public View(PresenceView view) {
    count = view.getViewers();
    view.getSampleList().forEach(viewer -> peers.put(viewer.getId(), viewer.getData()));
  }

  public boolean looksLike(View other) {
    return other != null && count == other.count && peers.equals(other.peers);
  }

  /** Encodes once, however many viewers there are. */
  public ByteString encodedBy(Function<View, ByteString> encoder) {
    if (encoded == null) {
      encoded = encoder.apply(this);
    }
    return encoded;
  }
}
