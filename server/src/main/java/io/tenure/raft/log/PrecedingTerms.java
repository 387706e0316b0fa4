package io.tenure.raft.log;

import io.tenure.kv.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Remembers the term of the entry before each of a log's files, for when the older files are gone.
 * A {@link SetAsideLog} needs it to show that it continues a log which ends with that entry.
 *
 * <p>That is nearly always the term of the file's own first entry. Otherwise it is noted in the
 * name of an empty file, with that entry's index and term. Those two determine all the entries
 * before it, so a note stays true whatever happens to the log later.
 */
public record PrecedingTerms(Path folder) {
  private static final Pattern NOTE =
      Pattern.compile("entry-(\\d{1,18})-of-term-(\\d{1,18})-follows-term-(\\d{1,18})");

  private record Note(long index, long term, long precedingTerm) {}

  /** The entry with this index and term begins a file. A term of 0 is not known. */
  void note(long index, long term, long precedingTerm) throws IOException {
    Path file = fileOf(new Note(index, term, precedingTerm));
    if (precedingTerm > 0 && precedingTerm < term && Files.notExists(file)) {
      Folders.sync(Files.createFile(file).getParent());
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
    for (Note note : notes()) {
      new PrecedingTerms(other).note(note.index, note.term, note.precedingTerm);
    }
  }

  void forgetBefore(long index) throws IOException {
    for (Note note : notes()) {
      if (note.index < index) {
        Files.deleteIfExists(fileOf(note));
      }
    }
  }

  private List<Note> notes() throws IOException {
    List<Path> files = Files.isDirectory(folder) ? Folders.list(folder) : List.of();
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
