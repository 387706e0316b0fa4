package io.tenure.edge;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** One of an object's events, on its way to a room's members. */
public final class Event {
  public final long number;
  public final ByteString json;
  private Function<Event, ByteBuffer> lastEncoder;
  private ByteBuffer encoded;

  public Event(long number, ByteString json) {
    this.number = number;
    this.json = json;
  }

  public static List<Event> allOf(long first, List<ByteString> data) {
    List<Event> all = new ArrayList<>(data.size());
    for (int i = 0; i < data.size(); i++) {
      all.add(new Event(first + i, data.get(i)));
    }
    return all;
  }

  /** Encodes once, however many members there are, unless they speak different protocols. */
  public ByteBuffer encodedBy(Function<Event, ByteBuffer> encoder) {
    if (!encoder.equals(lastEncoder)) {
      encoded = encoder.apply(this);
      lastEncoder = encoder;
    }
    return encoded;
  }
}
