package io.tenure.wire;

/** The order of the ids that one object gives to its messages, or to its calls. */
public final class MessageIds {
  private MessageIds() {}

  public static boolean isAfter(MessageId id, MessageId other) {
    return id.getEpoch() == other.getEpoch()
        ? id.getNumber() > other.getNumber()
        : id.getEpoch() > other.getEpoch();
  }
}
