package io.tenure.raft.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tenure.kv.Folders;
import io.tenure.raft.BadSectors;
import io.tenure.raft.core.Entry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The writes to a closed replica's files that may have reached only the {@link NodeLog}. They must
 * be made before anything else changes or judges those files.
 *
 * <p>Each record is put in its place, whatever is there. So the files end up as if every write had
 * gone to them at once: a torn or damaged record of the node's log leaves a gap in its own
 * replica's file, and that is told apart and salvaged like any other. A crash may come at any step.
 */
public final class Redo {
  private final Path replicaFolder;
  private final Path logFolder;
  private final List<Tag> tags;

  /** By their index. */
  private final NavigableMap<Long, NodeRecord> records = new TreeMap<>();

  /** The first index of the newest file, or 0. That was begun once all older ones were whole. */
  private long newestIndex;

  /** Reads them, and changes nothing. */
  public Redo(Path replicaFolder) throws IOException {
    this.replicaFolder = replicaFolder;
    this.logFolder = replicaFolder.resolve("log");
    this.tags = Tag.allIn(replicaFolder);
    for (Tag tag : tags) {
      for (Path file : LogSurvey.filesIn(logFolder)) {
        newestIndex = Segments.firstIndexOf(file).orElseThrow();
      }
      for (Path file : LogSurvey.filesIn(replicaFolder.resolveSibling(NodeLog.FOLDER))) {
        readFrom(file, tag);
      }
    }
  }

  private void readFrom(Path file, Tag tag) throws IOException {
    Consumer<NodeRecord> keep =
        record -> {
          if (record.fileIndex() >= newestIndex) {
            records.put(record.entry().index(), record);
          }
        };
    try {
      NodeRecord.findAll(file, tag.number(), keep);
    } catch (IOException e) {
      // A file is deleted only if no replica needs it.
      if (!Files.notExists(file)
          && !new BadSectors(replicaFolder)
              .tryToReadAround(file, copy -> NodeRecord.findAll(copy, tag.number(), keep))) {
        throw e;
      }
    }
  }

  /** The consecutive entries from this one on. */
  public List<Entry> entriesFrom(long index) {
    List<Entry> entries = new ArrayList<>();
    for (long next = index; records.containsKey(next); next++) {
      entries.add(records.get(next).entry());
    }
    return entries;
  }

  /** 0 if it has none. */
  long lastIndex() {
    return records.isEmpty() ? 0 : records.lastKey();
  }

  /**
   * Makes the writes, after which the replica's folder holds all of its log.
   *
   * @param committedIndex a gap up to this entry is damage, and one beyond it is a torn tail
   */
  public void apply(long committedIndex) throws IOException {
    var byFile =
        records.values().stream()
            .collect(groupingBy(NodeRecord::fileIndex, TreeMap::new, toList()));
    for (var file : byFile.entrySet()) {
      boolean isNew = file.getKey() != newestIndex;
      if (isNew && !mayBeginFileAt(file.getKey(), committedIndex)) {
        break;
      } else if (isNew) {
        Folders.create(logFolder);
      }
      write(Segments.fileIn(logFolder, file.getKey()), file.getValue());
      Folders.sync(logFolder);
      newestIndex = file.getKey();
    }
    for (Tag tag : tags) {
      tag.revoke();
    }
  }

  /** A file behind a torn tail would make that look like damage. */
  private boolean mayBeginFileAt(long index, long committedIndex) throws IOException {
    long nextIndex = Math.max(newestIndex, 1);
    if (newestIndex > 0) {
      Path newest = Segments.fileIn(logFolder, newestIndex);
      try (var scan = new RecordScan(newest, RecordScan.Start.ofFile(newestIndex))) {
        while (scan.next() != null) {
          nextIndex++;
        }
      }
      Folders.sync(newest);
    }
    return nextIndex == index || nextIndex <= committedIndex;
  }

  private void write(Path path, List<NodeRecord> ofFile) throws IOException {
    try (FileChannel file = FileChannel.open(path, WRITE, CREATE)) {
      for (int from = 0, to = 1; from < ofFile.size(); to++) {
        if (to == ofFile.size() || !follows(ofFile.get(to), ofFile.get(to - 1))) {
          List<Entry> run = ofFile.subList(from, to).stream().map(NodeRecord::entry).toList();
          RecordWriter.write(file, file, ofFile.get(from).offset(), run, _ -> {});
          from = to;
        }
      }
      file.force(false);
    }
  }

  private static boolean follows(NodeRecord later, NodeRecord earlier) {
    return later.entry().index() == earlier.entry().index() + 1;
  }
}
