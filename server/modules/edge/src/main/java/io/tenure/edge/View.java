package io.tenure.edge;

import com.google.protobuf.ByteString;
import io.tenure.wire.PresenceView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Who is in a room, on its way to those who asked. */
public final class View {
  /** A lane numbers the views of each room from 1, so a socket can tell that it has missed one. */
  public final long number;

  public final int count;

  /** Some or all of them: by id, the JSON that each last sent. */
  public final Map<String, ByteString> peers = new LinkedHashMap<>();

  /** The peers that the view before this one lacked, or had with other data. */
  public final Map<String, ByteString> changed = new LinkedHashMap<>();

  /** The ids that the view before this one had, and this one lacks. */
  public final List<String> gone;

  private final boolean isNews;
  private ByteString encoded;
  private ByteString encodedChanges;

  /** {@code before} is the last view that the room has shown, or null. */
  public View(PresenceView view, View before) {
    Map<String, ByteString> known = before == null ? Map.of() : before.peers;
    number = before == null ? 1 : before.number + 1;
    count = view.getViewers();
    view.getSampleList().forEach(viewer -> peers.put(viewer.getId(), viewer.getData()));
    peers.forEach(
        (id, data) -> {
          if (!data.equals(known.get(id))) {
            changed.put(id, data);
          }
        });
    gone = known.keySet().stream().filter(id -> !peers.containsKey(id)).toList();
    isNews = before == null || count != before.count || !changed.isEmpty() || !gone.isEmpty();
  }

  /** Whether it differs from the view before it. */
  public boolean isNews() {
    return isNews;
  }

  /** Encodes once, however many viewers there are. */
  public ByteString encodedBy(Function<View, ByteString> encoder) {
    if (encoded == null) {
      encoded = encoder.apply(this);
    }
    return encoded;
  }

  /** The same, for an encoder of the changes alone. */
  public ByteString changesEncodedBy(Function<View, ByteString> encoder) {
    if (encodedChanges == null) {
      encodedChanges = encoder.apply(this);
    }
    return encodedChanges;
  }
}
