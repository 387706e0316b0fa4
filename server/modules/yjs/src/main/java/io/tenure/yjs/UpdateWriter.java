package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.runtime.sandbox.StopCheck;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes structs and deletions as updates: as one, or as several of a limited size. */
final class UpdateWriter {
  /** One client's structs or deletions. They are encoded at once, which takes far less memory. */
  private static final class Section {
    final Encoder entries = new Encoder();
    final long startClock;
    long endClock;
    int count;

    Section(long startClock) {
      this.startClock = startClock;
    }

    void add(Struct struct) {
      struct.write(entries);
      endClock = struct.end();
      count++;
    }

    void add(UpdateReader.Deletion range) {
      entries.number(range.start()).number(range.end() - range.start());
      count++;
    }
  }

  private final long mostBytes;
  private final List<ByteString> finished = new ArrayList<>();
  private final Map<Long, Section> structs = new LinkedHashMap<>();
  private final Map<Long, Section> deletions = new LinkedHashMap<>();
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
    Section section = structs.get(client);
    long end = section == null ? struct.start() : section.endClock;
    // Within one update a client's clock may jump ahead, but never go back.
    if ((bytes > 0 && bytes + struct.mostBytes() > mostBytes) || struct.start() < end) {
      finishUpdate();
    } else if (struct.start() > end) {
      section.add(Struct.gap(client, end, struct.start()));
    }
    structs.computeIfAbsent(client, _ -> new Section(struct.start())).add(struct);
    bytes += struct.mostBytes();
  }

  void add(UpdateReader.Deletion deletion) {
    deletions.computeIfAbsent(deletion.client(), _ -> new Section(deletion.start())).add(deletion);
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
          out.number(section.count).number(client).number(section.startClock);
          out.raw(section.entries.finish());
        });
    out.number(deletions.size());
    deletions.forEach(
        (client, section) ->
            out.number(client).number(section.count).raw(section.entries.finish()));
    finished.add(out.finish());
    structs.clear();
    deletions.clear();
    bytes = 0;
  }
}
