package io.tenure.raft.core;

import com.google.protobuf.ByteString;

/** One entry of a group's log. Its data are never changed, decoded or encoded again by Raft. */
public record Entry(long index, long term, Kind kind, ByteString data) {
  /** Who reads the data. The order is stored, so a new kind goes at the end. */
  public enum Kind {
    /** The group's machine. */
    COMMAND,
    /** Raft: the data are {@link Voters#toBytes}. Every term begins with such an entry. */
    VOTERS
  }

  public static Entry naming(Voters voters, long index, long term) {
    return new Entry(index, term, Kind.VOTERS, voters.toBytes());
  }

  public boolean namesVoters() {
    return kind == Kind.VOTERS;
  }

  /** Only for an entry that {@link #namesVoters}. */
  public Voters voters() {
    return Voters.parse(data);
  }
}
