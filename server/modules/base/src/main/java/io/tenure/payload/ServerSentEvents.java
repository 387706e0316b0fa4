package io.tenure.payload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An object's events in the format that a browser's {@code EventSource} reads. */
public final class ServerSentEvents {
  /** Clients ignore it, but proxies see that the stream is alive. */
  public static final ByteString KEEP_ALIVE = ByteString.copyFromUtf8(":\n\n");

  private static final ByteString END = ByteString.copyFromUtf8("\n\n");
  private static final Pattern ID = Pattern.compile("(\\d{1,18})(?:@(\\d{1,18}))?");

  /** An event's number. Once the cluster has been restored, its generation follows. */
  public record EventId(long number, OptionalLong generation) {
    public static EventId of(long number, long generation) {
      return new EventId(
          number, generation == 0 ? OptionalLong.empty() : OptionalLong.of(generation));
    }

    /** Empty if it is none of ours. */
    public static Optional<EventId> in(String lastEventId) {
      Matcher id = ID.matcher(lastEventId);
      return id.matches()
          ? Optional.of(
              of(
                  Long.parseLong(id.group(1)),
                  id.group(2) == null ? 0 : Long.parseLong(id.group(2))))
          : Optional.empty();
    }

    private String line() {
      return "id: " + number + (generation.isEmpty() ? "" : "@" + generation.getAsLong()) + "\n";
    }
  }

  private ServerSentEvents() {}

  /** It has no event, but lets a client that is cut off before the first resume from here. */
  public static ByteString start(EventId after) {
    return ByteString.copyFromUtf8(after.line() + "\n");
  }

  public static ByteString event(EventId id, ByteString json) {
    // JSON has line breaks only as white space, but here one would end the data.
    byte[] data = json.toByteArray();
    for (int i = 0; i < data.length; i++) {
      data[i] = data[i] == '\n' || data[i] == '\r' ? (byte) ' ' : data[i];
    }
    return ByteString.copyFromUtf8(id.line() + "data: ")
        .concat(UnsafeByteOperations.unsafeWrap(data))
        .concat(END);
  }

  /** The events up to this one are no longer kept. */
  public static ByteString reset(EventId id) {
    return ByteString.copyFromUtf8(id.line() + "event: reset\ndata: " + id.number + "\n\n");
  }
}
