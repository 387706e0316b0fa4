package io.tenure.raft.log;

import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.util.List;

/**
 * A replica's log on disk, as Raft needs it.
 *
 * <p>Whoever opens one is shown every entry, oldest first, and keeps their terms and voters in
 * memory. So the log is never asked for those.
 *
 * <p>The methods that change it are called by the Raft loop, which all of a node's groups share.
 * They never wait for the disk. The changes reach it in the order given, so a crash leaves the log
 * as it was after one of them, or after some of an append's entries. A change that fails blows the
 * replica's latch, and no sync ends after that.
 */
public interface EntryLog extends AutoCloseable {
  /** Where the log began when it was opened, even if it was empty. */
  long firstIndexAtOpen();

  /** Throws if what was found at the opening could not be made safe on disk. It does not wait. */
  void requireSaved();

  /**
   * Adds consecutive entries at the end. They need not be written before a sync is asked for. The
   * log keeps them for a while after that, but not the list.
   *
   * @param precedingTerm the term of the entry before them, or 0 if there is none
   */
  void append(long precedingTerm, List<Entry> entries);

  /** Drops this entry and all after it. */
  void truncateFrom(long index);

  /** Drops every entry. The next one will have this index. */
  void restartAt(long index);

  /**
   * The entries before this one are in a synced checkpoint, and may be dropped at any time. Some of
   * them may still be there at the next opening.
   */
  void dropBefore(long index);

  /**
   * Makes every change so far safe on disk, and then runs the action, on any thread. Actions run in
   * the order given, and must not block.
   *
   * @param withinNanos how long the sync may wait for further changes before it begins. It is 0 if
   *     somebody waits for it.
   */
  void sync(long withinNanos, Runnable onSynced);

  /**
   * Reads consecutive entries that have been synced, and waits for the disk. Any thread may call
   * this, even while the log changes: it then gets fewer entries or none, or their replacements.
   *
   * @param mostBytes of data. The first entry is read whatever its size.
   * @throws io.tenure.kv.DiskException if an entry is damaged
   */
  List<Entry> read(long firstIndex, long lastIndex, int mostBytes) throws IOException;

  /**
   * Waits until the replica's own folder has every entry that has been synced, so that it can be
   * copied. Returns false if the disk has failed.
   */
  boolean completeFiles();

  /** Lets the space of all entries so far be freed by themselves. Any thread may call this. */
  void endFileSoon();

  /** Whether a write or a sync has taken seconds, and has not ended. Any thread may ask. */
  boolean isStuck();

  /** Completes the replica's own files if it can, and leaves them to the next start. */
  @Override
  void close();
}
