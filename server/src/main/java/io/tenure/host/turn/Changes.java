package io.tenure.host.turn;

import io.tenure.host.reply.SocketPayloads;
import io.tenure.runtime.Limits;
import io.tenure.runtime.SocketOutput;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.wire.Commit;
import java.util.List;

/**
 * All that a turn has done to its object, but has not committed.
 *
 * @param erasingBytes how much was written only to erase deleted data. The commit of a
 *     transaction's steps may exceed its limit by this, which is at most 64 KiB for each call
 */
public record Changes(
    Commit commit, List<SocketOutput> socketOutputs, List<Outgoing> posted, long erasingBytes) {
  public Changes(Commit commit, List<SocketOutput> socketOutputs, List<Outgoing> posted) {
    this(commit, socketOutputs, posted, 0);
  }

  public boolean isEmpty() {
    return commit.getSerializedSize() == 0 && socketOutputs.isEmpty() && posted.isEmpty();
  }

  long postedBytes() {
    return posted.stream().mapToLong(it -> it.json().size()).sum();
  }

  public long bytes() {
    return postedBytes() + commit.getSerializedSize() + SocketPayloads.bytesOf(socketOutputs);
  }

  /** Those that count towards a transaction's limits. */
  public long countedBytes() {
    return Math.max(0, bytes() - erasingBytes);
  }

  /**
   * Whether one commit can hold them. Those of a single run always fit, but several calls add up.
   */
  public boolean fitOneCommit() {
    return countedBytes() <= Limits.WRITTEN_BYTES && commit.getClearsCount() <= Limits.CLEARED_MAPS;
  }
}
