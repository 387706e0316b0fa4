package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.runtime.sandbox.StopCheck;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes structs and deletions as updates: as one, or as several of a limited size. */
final class UpdateWriter {
  private final long mostBytes;
  private final List<ByteString> finished = new ArrayList<>();
  private final Map<Long, List<Struct>> structs = new LinkedHashMap<>();
  private final Map<Long, List<UpdateReader.Deletion>> deletions = new LinkedHashMap<>();
  private long bytes;

  /** An update passes the limit only by its deletions, or by a value that cannot be divided. */
  UpdateWriter(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** An update that only deletes. */
  static ByteString of(List<UpdateReader.Deletion> deletions) {
    var out = new UpdateWriter(Long.MAX_VALUE);
    deletions.forEach(out::add);
    return out.finish().getFirst();
  }

  void add(Struct struct) {
    StopCheck.checkLoop();
    if (struct.mostBytes() > mostBytes && struct.middle() < struct.end()) {
      add(struct.slice(struct.start(), struct.middle()));
      add(struct.slice(struct.middle(), struct.end()));
      return;
    }
    long client = struct.id().client();
    List<Struct> section = structs.get(client);
    long end = section == null ? struct.start() : section.getLast().end();
    // Within one update a client's clock may jump ahead, but never go back.
    if ((bytes > 0 && bytes + struct.mostBytes() > mostBytes) || struct.start() < end) {
      finishUpdate();
    } else if (struct.start() > end) {
      section.add(Struct.gap(client, end, struct.start()));
    }
    structs.computeIfAbsent(client, _ -> new ArrayList<>()).add(struct);
    bytes += struct.mostBytes();
  }

  void add(UpdateReader.Deletion deletion) {
    deletions.computeIfAbsent(deletion.client(), _ -> new ArrayList<>()).add(deletion);
  }

  /** Returns at least one update. */
  List<ByteString> finish() {
    finishUpdate();
    return takeFinished();
  }

  /** Returns the updates that have become full since the last call, and forgets them. */
  List<ByteString> takeFinished() {
    List<ByteString> taken = List.copyOf(finished);
    finished.clear();
    return taken;
  }

  private void finishUpdate() {
    Encoder out = new Encoder().number(structs.size());
    structs.forEach(
        (client, section) -> {
          out.number(section.size()).number(client).number(section.getFirst().start());
          section.forEach(struct -> struct.write(out));
        });
    out.number(deletions.size());
    deletions.forEach(
        (client, ranges) -> {
          out.number(client).number(ranges.size());
          ranges.forEach(range -> out.number(range.start()).number(range.end() - range.start()));
        });
    finished.add(out.finish());
    structs.clear();
    deletions.clear();
    bytes = 0;
  }
}
