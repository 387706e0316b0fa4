package io.tenure.edge;

import com.google.protobuf.ByteString;
import io.tenure.wire.CallerInfo;

/** A client's connection to a room. None of these methods may call back into the lane. */
public interface Subscriber {
  /** The first call, unless it is {@link #refused}. Events follow from the next number. */
  void joined(long number);

  void refused(Result why);

  /** In place of {@link #refused}, if the object's {@code onConnect} has refused it or failed. */
  default void turnedAway(Result why) {
    refused(why);
  }

  void event(Event event);

  /**
   * Events follow from the next number, and the subscriber has to reload the state. Either the
   * events that it asked for are no longer kept, or it asked to start beyond the last.
   */
  void reset(long number);

  /**
   * The object is served out of reach, or this edge is cut off. This is repeated until it leaves.
   */
  void stranded();

  /** Whether it could take old events now. New ones come regardless. */
  boolean isReady();

  /** While this is set, it is to leave unread what its client sends. */
  default void pauseInput(boolean isPaused) {}

  /** The lane has begun or ended something that keeps it in memory even if it leaves. */
  default void countReferences(int change) {}

  /** Who it is, for an object that admits sockets. */
  default CallerInfo caller() {
    return CallerInfo.getDefaultInstance();
  }

  /** A JSON object of strings, for the same. */
  default ByteString parameters() {
    return ByteString.copyFromUtf8("{}");
  }

  /** What the object's {@code onConnect} is told of it, as JSON. */
  default ByteString connection(String id) {
    String rest =
        ",\"isRaw\":%b,\"isReadOnly\":%b,\"address\":\"\",\"path\":\"/\",\"headers\":{},\"subprotocols\":[]}"
            .formatted(this instanceof RawSubscriber, caller().getReadOnly());
    return ByteString.copyFromUtf8("{\"socket\":\"" + id + "\",\"parameters\":")
        .concat(parameters())
        .concat(ByteString.copyFromUtf8(rest));
  }

  /** JSON that the object has sent to this subscriber in particular. */
  default void message(ByteString json) {}

  /** Some of those may have been lost, since the last one that it was given. */
  default void missedMessages() {}

  /** The object wants it gone. It is to tell its client why, and leave. */
  default void expelled(Result why) {}

  /** The object has been deleted since it joined, and some events with it. */
  default void deleted() {}

  /** Whether the last event that it has may be from before a restore. */
  default boolean resumesAnotherHistory() {
    return false;
  }

  /**
   * Whether it stands for a response that the object's HTTP handler has given. The object is then
   * neither asked to admit it, nor told that it is there.
   */
  default boolean isResponse() {
    return false;
  }

  /** Whether it takes part in presence. The answer never changes. */
  default boolean wantsViews() {
    return false;
  }

  default void view(View view) {}
}
