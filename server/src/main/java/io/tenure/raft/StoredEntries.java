package io.tenure.raft;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.raft.core.Entry;
import io.tenure.raft.core.Outline;
import io.tenure.raft.core.Voters;
import java.util.List;

/** Turns Raft's entries into those of the log's files, which have JRaft's encoding, and back. */
public final class StoredEntries {
  private StoredEntries() {}

  static LogEntry toStored(Entry entry) {
    var stored =
        new LogEntry(
            entry.namesVoters() ? EntryType.ENTRY_TYPE_CONFIGURATION : EntryType.ENTRY_TYPE_DATA);
    stored.setId(new LogId(entry.index(), entry.term()));
    if (entry.namesVoters()) {
      stored.setPeers(peersOf(entry.voters().current()));
      stored.setOldPeers(peersOf(entry.voters().old()));
    } else {
      stored.setData(entry.data().asReadOnlyByteBuffer().slice());
    }
    return stored;
  }

  static Entry fromStored(LogEntry stored) {
    long index = stored.getId().getIndex();
    long term = stored.getId().getTerm();
    return stored.getType() == EntryType.ENTRY_TYPE_CONFIGURATION
        ? Entry.naming(
            new Voters(idsOf(stored.getPeers()), idsOf(stored.getOldPeers())), index, term)
        : new Entry(
            index, term, Entry.Kind.COMMAND, UnsafeByteOperations.unsafeWrap(stored.sliceData()));
  }

  public static Outline.Named votersIn(ConfigurationEntry stored) {
    return new Outline.Named(
        stored.getId().getIndex(),
        new Voters(idsOf(stored.getConf().listPeers()), idsOf(stored.getOldConf().listPeers())));
  }

  private static List<PeerId> peersOf(List<ReplicaId> replicas) {
    return replicas.stream().map(it -> new PeerId(it.node(), it.number() + 1)).toList();
  }

  private static List<ReplicaId> idsOf(List<PeerId> peers) {
    return peers == null
        ? List.of()
        : peers.stream().map(it -> new ReplicaId(it.getIp(), it.getPort() - 1)).toList();
  }
}
