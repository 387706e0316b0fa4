package io.tenure.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tenure.kv.DiskException;
import io.tenure.kv.Folders;
import io.tenure.raft.core.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Remembers whether a replica has lost its log, where the log alone would mislead after a restart.
 *
 * <p>One that started with an empty log counts as emptied until it has caught up, or it would pass
 * for one that had merely fallen behind. And one that was let in to a group with no entries has
 * lost nothing, though its log is empty until the first entry arrives.
 *
 * <p>The marker goes a moment after the replica has acknowledged the entries up to its floor. So it
 * names that floor, and a restart in that moment does not make the replica count as emptied again.
 */
final class RefillMarker {
  /** The line's end shows that the note is whole. */
  private static final Pattern FLOOR = Pattern.compile("(\\d{1,18}) (\\d{1,18})\n");

  private final Executor disk;
  private final Flag refilling;
  private final Flag founding;
  private boolean isEmptied;
  private Position notedFloor = Position.EMPTY;

  RefillMarker(Path replicaFolder, Position logAtStart) {
    this(replicaFolder, logAtStart, Runnable::run);
  }

  /**
   * @param disk makes the changes to its files, before the replica does anything else
   */
  RefillMarker(Path replicaFolder, Position logAtStart, Executor disk) {
    this.disk = disk;
    refilling = new Flag(replicaFolder.resolve("meta").resolve("refilling"));
    founding = new Flag(replicaFolder.resolve("meta").resolve("founding"));
    isEmptied =
        (refilling.isSet && !hasReachedNotedFloor(logAtStart))
            || (logAtStart.equals(Position.EMPTY) && !founding.isSet);
  }

  /** Makes a closed replica count as emptied, at most until its log is back at its former end. */
  static void markAsEmptied(Path replicaFolder, Optional<Position> formerEnd) {
    var marker = new RefillMarker(replicaFolder, Position.EMPTY);
    marker.refilling.set(true);
    marker.write(formerEnd.map(RefillMarker::noteOf).orElse(""));
  }

  private boolean hasReachedNotedFloor(Position log) {
    try {
      Matcher note = FLOOR.matcher(Files.readString(refilling.file, ISO_8859_1));
      return note.matches()
          && log.compareTo(
                  new Position(Long.parseLong(note.group(1)), Long.parseLong(note.group(2))))
              >= 0;
    } catch (IOException e) {
      throw DiskException.of(e);
    }
  }

  boolean isEmptied() {
    return isEmptied;
  }

  /**
   * Call this before the replica votes or takes any entries, and again as it catches up.
   *
   * @param isOver whether it has reached its floor, or an operator has given its old disk up
   * @param committedIndex 0 while a power cut could still take its first entries
   * @param isFloorSynced whether its disk has what its log has up to the floor
   */
  void update(boolean isOver, Position log, long committedIndex, boolean isFloorSynced) {
    isEmptied &= !isOver;
    if (!isEmptied && log.equals(Position.EMPTY)) {
      founding.set(true);
    } else if (committedIndex > 0) {
      founding.set(false);
    }
    refilling.set(isEmptied || (refilling.isSet && !isFloorSynced));
  }

  /** Call this after {@link #update}, with the floor that the gate has set. */
  void noteFloor(Position floor) {
    if (isEmptied && !floor.equals(notedFloor)) {
      disk.execute(() -> write(noteOf(floor)));
      notedFloor = floor;
    }
  }

  private static String noteOf(Position floor) {
    return floor.term() + " " + floor.index() + "\n";
  }

  private void write(String note) {
    try {
      Folders.sync(Files.writeString(refilling.file, note));
    } catch (IOException e) {
      throw DiskException.of(e);
    }
  }

  /** A file that is there or not. */
  private final class Flag {
    private final Path file;
    private boolean isSet;

    Flag(Path file) {
      this.file = file;
      try {
        this.isSet = Folders.exists(file);
      } catch (IOException e) {
        throw DiskException.of(e);
      }
    }

    void set(boolean wanted) {
      if (isSet != wanted) {
        disk.execute(() -> save(wanted));
        isSet = wanted;
      }
    }

    private void save(boolean wanted) {
      try {
        if (wanted) {
          Files.createFile(file);
        } else {
          Files.deleteIfExists(file);
        }
        Folders.sync(file.getParent());
      } catch (IOException e) {
        throw DiskException.of(e);
      }
    }
  }
}
