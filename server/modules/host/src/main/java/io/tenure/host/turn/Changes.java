package io.tenure.host.turn;

import com.google.protobuf.ByteString;
import io.tenure.host.reply.SocketPayloads;
import io.tenure.runtime.Limits;
import io.tenure.runtime.SocketOutput;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.RareParts;
import java.util.ArrayList;
import java.util.List;

/**
 * All that a turn has done to its object, but has not committed.
 *
 * @param erasingBytes how much was written only to erase deleted data. The commit of a
 *     transaction's steps may exceed its limit by this, which is at most 64 KiB for each call
 */
public record Changes(
    List<Entry> writes,
    List<ByteString> events,
    RareParts rare,
    List<SocketOutput> socketOutputs,
    List<Outgoing> posted,
    long erasingBytes) {
  /** Those of a commit, after some writes that it may replace. */
  public static Changes of(List<Entry> earlier, Commit commit, List<SocketOutput> socketOutputs) {
    List<Entry> writes = new ArrayList<>(earlier);
    writes.addAll(commit.copyOfWrites());
    return new Changes(writes, commit.copyOfEvents(), commit.rare(), socketOutputs, List.of(), 0);
  }

  /** It has no epoch or sequence. */
  public Commit toCommit() {
    Commit.Builder commit = Commit.newBuilder().writeAll(writes);
    events.forEach(commit::emit);
    commit.rare().mergeFrom(rare);
    return commit.build();
  }

  public boolean isEmpty() {
    return writes.isEmpty()
        && events.isEmpty()
        && rare.getSerializedSize() == 0
        && socketOutputs.isEmpty()
        && posted.isEmpty();
  }

  private long committedBytes() {
    long bytes = rare.getSerializedSize();
    for (Entry write : writes) {
      bytes += write.getKey().size() + write.getValue().size();
    }
    for (ByteString event : events) {
      bytes += event.size();
    }
    return bytes + (long) (writes.size() + events.size()) * Commit.WRITE_OVERHEAD_BYTES;
  }

  long postedBytes() {
    return posted.isEmpty() ? 0 : posted.stream().mapToLong(it -> it.json().size()).sum();
  }

  public long bytes() {
    return postedBytes() + committedBytes() + SocketPayloads.bytesOf(socketOutputs);
  }

  /** Those that count towards a transaction's limits. */
  public long countedBytes() {
    return Math.max(0, bytes() - erasingBytes);
  }

  /**
   * Whether one commit can hold them. Those of a single run always fit, but several calls add up.
   */
  public boolean fitOneCommit() {
    return countedBytes() <= Limits.WRITTEN_BYTES && rare.getClearsCount() <= Limits.CLEARED_MAPS;
  }
}
