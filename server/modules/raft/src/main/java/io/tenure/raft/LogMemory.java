package io.tenure.raft;

/**
 * How much of the heap the log entries of all of a node's groups may take.
 *
 * @param proposed for those that a leader has yet to apply
 * @param received for those that a follower has yet to write or apply
 * @param sent for those that a leader has read for a peer, which has yet to answer
 * @param applying for the large ones that are being applied
 */
public record LogMemory(
    SharedRoom proposed, SharedRoom received, SendBudget sent, LargeEntryTurns applying) {
  /** An entry that is being written or sent is in memory two or three times. */
  static LogMemory of(long heapBytes) {
    return new LogMemory(
        new SharedRoom(heapBytes / 12),
        new SharedRoom(heapBytes / 16),
        new SendBudget(heapBytes / 16),
        new LargeEntryTurns(heapBytes / 16));
  }

  long heldBytes() {
    return proposed.heldBytes() + received.heldBytes() + sent.usedBytes() + applying.heldBytes();
  }
}
