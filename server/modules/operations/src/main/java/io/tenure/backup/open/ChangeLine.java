package io.tenure.backup.open;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.backup.archive.Times;
import io.tenure.runtime.fields.FieldRow;
import io.tenure.runtime.sql.SqliteFile;
import io.tenure.runtime.values.JsonText;
import io.tenure.wire.Change;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.KeyRange;
import io.tenure.wire.ObjectNames;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.StateKeys;
import java.util.ArrayList;
import java.util.List;

/** One commit as a line of the feed. */
final class ChangeLine {
  private ChangeLine() {}

  /** Adds nothing if the commit has changed only Tenure's own records. */
  static void add(Change change, Languages languages, StringBuilder lines) {
    String type = ObjectNames.typeOf(change.getObject());
    Commit commit =
        Commit.parse(change.hasCommit() ? change.getCommit() : change.getScrubbed().getCommit());
    List<String> entries = new ArrayList<>();
    boolean changesDatabase = false;
    boolean isCutShort = commit.systemWrites().stream().anyMatch(ChangeLine::saysValueIsCutShort);
    for (KeyRange range : commit.rare().getClearsList()) {
      changesDatabase |= SqliteFile.hasRow(range.getFrom());
      FieldRow.mapBetween(range.getFrom(), range.getTo())
          .ifPresent(
              map ->
                  entries.add(
                      Entries.member("map", map, new StringBuilder("{")) + ",\"cleared\":true}"));
    }
    for (Entry write : commit.copyOfWrites()) {
      if (SqliteFile.hasRow(write.getKey())) {
        changesDatabase = true;
      } else if (!StateKeys.isLasting(write.getKey()) && !isCutShort) {
        Entries.of(write, /* isExact= */ false, () -> languages.of(type)).ifPresent(entries::add);
      }
    }
    if (entries.isEmpty()
        && !changesDatabase
        && !commit.deletesObject()
        && commit.eventCount() == 0) {
      return;
    }
    Entries.member("object", change.getObject(), lines.append('{'));
    lines.append(",\"sequence\":").append(commit.sequence()).append(',');
    Entries.member("time", Times.instant(change.getTime()).toString(), lines);
    lines.append(commit.deletesObject() ? ",\"deleted\":true" : "");
    lines.append(change.hasScrubbed() ? ",\"purged\":true" : "");
    addList("entries", entries, lines);
    lines.append(changesDatabase ? ",\"database\":true" : "");
    addList("events", commit.copyOfEvents().stream().map(ChangeLine::eventOf).toList(), lines);
    lines.append("}\n");
  }

  /** A restore writes a large value in parts, and only the last makes it whole. */
  private static boolean saysValueIsCutShort(Entry write) {
    try {
      return write.getKey().equals(StateKeys.RESTORE_HEAD)
          && RestoreHead.parseFrom(write.getValue()).getEndsWithinValue();
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  /** Whatever a host has sent, it must not break the line. */
  private static String eventOf(ByteString event) {
    return JsonText.compact(event.toStringUtf8()).orElse("null");
  }

  private static void addList(String name, List<String> items, StringBuilder line) {
    if (!items.isEmpty()) {
      line.append(",\"").append(name).append("\":[").append(String.join(",", items)).append(']');
    }
  }
}
