package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.api.Rejected;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.ServiceLoader;

/**
 * The Yjs document within one of an application's rooms. Its rows lie among that object's own, and
 * each method works on the state of a turn. The package {@code yjs} provides it, and is built on
 * this one.
 *
 * <p>If a method throws, the turn must fail.
 */
public interface RoomDocument {
  /** What the rooms of one type share. */
  interface Factory {
    static Factory load() {
      return ServiceLoader.load(Factory.class, Factory.class.getClassLoader())
          .findFirst()
          .orElseThrow();
    }

    /** The object is "type/name". */
    RoomDocument open(String object, boolean hasEditHook);

    /**
     * One turn of erasing deleted content, also for the built-in type. Empty if the state has no
     * document that has ever had any.
     */
    Optional<Outcome> sweep(TurnState state, Sweeps.Moment moment);

    /** Whether the stored rows say that a sweep has work to do. */
    boolean needsSweep(TurnState state);

    /** See {@link Sweeps#lastDeletedEvent}. */
    long lastDeletedEvent(TurnState state, long lastGoneEvent);

    /** See {@link ObjectType#rowsLeftByDeletion}. */
    Map<ByteString, ByteString> rowsLeftByDeletion(TurnState state);
  }

  /**
   * How far a copy of the document has got.
   *
   * @param recentUpdates how many there have been since the last compaction
   */
  record Position(long lastEvent, int recentUpdates, long nextChunk) {}

  /** Takes a copy to the position, if they are applied together. */
  record Changes(List<ByteString> updates, Position position) {}

  /**
   * What has come of an editor's call.
   *
   * @param hasNews whether it brings a change, or a part of one, that the room's hooks must judge
   */
  record Served(Outcome outcome, boolean hasNews) {}

  /**
   * Runs one of the document's methods for an editor, and lets nothing escape. Unless it {@code
   * takesNews}, a call that has any does nothing, and can be served again.
   */
  Served serve(String method, Arguments arguments, TurnState state, boolean takesNews);

  /** What the last {@link #serve} has added, as one update. */
  ByteString lastAdded(TurnState state);

  /** With null, that is the whole document, as one update. */
  Changes since(Position reached, TurnState state);

  /** Adds an update of any size, or throws {@link Rejected}. */
  Position apply(ByteString update, TurnState state);

  /**
   * The Yjs client id under which the room itself has written in this generation of the cluster.
   * Every further id would stay in the document for good. But after a restore, editors may hold
   * what an earlier generation went on to write under its id.
   */
  OptionalLong ownAuthor(long generation, TurnState state);

  void setOwnAuthor(long author, long generation, TurnState state);
}
