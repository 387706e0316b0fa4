package io.tenure.raft.log;

import io.tenure.kv.Folders;
import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Remembers the term of the entry before each of a log's entries, for when that one is deleted or
 * damaged. A {@link SetAsideLog} needs it to show that it continues a log which ends there.
 *
 * <p>That is the entry's own term, unless it begins one. Then it is noted in the name of an empty
 * file, with that entry's index and term. Those two determine all the entries before it, so a note
 * stays true whatever happens to the log later.
 */
public record PrecedingTerms(Path folder) {
  private static final Pattern NOTE =
      Pattern.compile("entry-(\\d{1,18})-of-term-(\\d{1,18})-follows-term-(\\d{1,18})");

  private record Note(long index, long term, long precedingTerm) {}

  /** Finds where the term rises in consecutive entries. */
  static final class Rises {
    private final List<Note> notes = new ArrayList<>();
    private long lastTerm;

    /**
     * @param precedingTerm of the entry before the first, or 0 if that is not known
     */
    Rises(long precedingTerm) {
      this.lastTerm = precedingTerm;
    }

    void add(Entry entry) {
      if (lastTerm > 0 && lastTerm < entry.term()) {
        notes.add(new Note(entry.index(), entry.term(), lastTerm));
      }
      lastTerm = entry.term();
    }
  }

  void note(Rises rises) throws IOException {
    save(rises.notes);
  }

  private void save(List<Note> notes) throws IOException {
    boolean isChanged = false;
    for (Note note : notes) {
      if (!Folders.exists(fileOf(note))) {
        Files.createFile(fileOf(note));
        isChanged = true;
      }
    }
    if (isChanged) {
      Folders.sync(folder);
    }
  }

  /** A peer that has an entry of the returned term just before this one has the same log. */
  long before(long index, long term) throws IOException {
    return notes().stream()
        .filter(note -> note.index == index && note.term == term)
        .mapToLong(Note::precedingTerm)
        .findAny()
        .orElse(term);
  }

  /** Puts the same notes into a new folder. */
  public void copyTo(Path other) throws IOException {
    Folders.create(other);
    new PrecedingTerms(other).save(notes());
  }

  void forgetBefore(long index) throws IOException {
    for (Note note : notes()) {
      if (note.index < index) {
        Files.deleteIfExists(fileOf(note));
      }
    }
  }

  private List<Note> notes() throws IOException {
    List<Path> files = Folders.isFolder(folder) ? Folders.list(folder) : List.of();
    return files.stream()
        .map(file -> NOTE.matcher(file.getFileName().toString()))
        .filter(Matcher::matches)
        .map(name -> new Note(number(name, 1), number(name, 2), number(name, 3)))
        .toList();
  }

  private static long number(Matcher name, int group) {
    return Long.parseLong(name.group(group));
  }

  private Path fileOf(Note note) {
    return folder.resolve(
        "entry-" + note.index + "-of-term-" + note.term + "-follows-term-" + note.precedingTerm);
  }
}
