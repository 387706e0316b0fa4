package io.tenure.admin;

import com.google.protobuf.ByteString;
import io.tenure.wire.LogPosition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** What any node tells of the whole cluster, and lets be done to it. Any thread may call it. */
public interface ClusterControls {
  enum Change {
    DRAIN,
    CANCEL_DRAIN,
    REMOVE
  }

  /** How a change has ended. */
  sealed interface Outcome {
    record Done() implements Outcome {}

    record Refused(String why) implements Outcome {}

    record NoSuchNode() implements Outcome {}

    /** The change may have been made all the same. */
    record NoAnswer() implements Outcome {}
  }

  CompletableFuture<Status> status();

  /** Fails if no replica answers in time. */
  CompletableFuture<StateReader.StatePage> state(String object, StateSelection wanted, int limit);

  /** The same for the second copy that a shard keeps. */
  CompletableFuture<StateReader.StatePage> secondCopy(
      String object, int shard, StateSelection wanted, int limit);

  /** One part of that copy's database, counted from 1. */
  CompletableFuture<SecondCopysDatabase.Part> databaseOfSecondCopy(
      String object, int shard, int part);

  /** What the object's code has logged after a position. Fails if no replica answers in time. */
  CompletableFuture<LogReader.LogPage> log(String object, LogPosition after);

  /**
   * The types that the hosts run, as {@code ShapeBytes.ofTypes} writes them. Empty while the
   * cluster's format is too old for that question. Fails if no host answers in time.
   */
  CompletableFuture<Optional<ByteString>> fields();

  /** Everything, on a node that is not an edge. */
  Reachability reachability();

  CompletableFuture<Outcome> change(String node, Change change);

  /** Done once the map has it. With an empty prefix, one that exists gains these regions. */
  CompletableFuture<Outcome> declare(String jurisdiction, String prefix, List<String> regions);

  /**
   * Has all that is left of these erased objects removed. Gives the round in which that will be
   * done, or nothing if the coordinator has not taken them in time. Of a recent id it takes none.
   */
  CompletableFuture<OptionalLong> purge(long id, Map<String, Long> erasuresByObject);

  /** Empty until the node has joined a cluster. A restored cluster has a new one. */
  String id();

  /** The format of this node's copy of the map. It is empty while the node cannot serve. */
  OptionalInt format();

  /** Empty if no coordinator answers. */
  CompletableFuture<Optional<ErasureStatus>> erasure(long round);

  /** Done once the first shard has none of these shares. Until then, ask again after no answer. */
  CompletableFuture<Outcome> moveShares(int from, int to, BitSet shares);
}
