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
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** One commit as a line of the feed. */
final class ChangeLine {
  /**
   * Shared parts are shown in each place, so a small commit's JSON can be huge. Beyond this, a
   * line's further values come only as they are stored.
   */
  static final int MOST_JSON_BYTES = 24 << 20;

  /** No commit has a higher one, and JavaScript reads it exactly. */
  private static final long LAST_SEQUENCE = (1L << 53) - 1;

  private static final ByteString COMMA = ByteString.copyFromUtf8(",");

  private ChangeLine() {}

  /** The last line of an object that has gone into a jurisdiction. */
  static ByteString ofDeparture(Change change, String jurisdiction) {
    return ofPurge(change, LAST_SEQUENCE, "jurisdiction", jurisdiction);
  }

  /** A commit whose data was removed here because its object has gone into a jurisdiction. */
  static ByteString ofWithheld(Change change, String jurisdiction) {
    long sequence = Commit.parse(change.getScrubbed().getCommit()).sequence();
    return ofPurge(change, sequence, "withheld", jurisdiction);
  }

  private static ByteString ofPurge(Change change, long sequence, String member, String value) {
    StringBuilder line = startOf(change, sequence).append(",\"deleted\":true,\"purged\":true,");
    return bytesOf(Entries.member(member, value, line).append("}\n"));
  }

  /** Empty if the commit has changed only Tenure's own records. Its parts are not copied. */
  static ByteString of(Change change, Languages languages) {
    String type = ObjectNames.typeOf(change.getObject());
    Commit commit =
        Commit.parse(change.hasCommit() ? change.getCommit() : change.getScrubbed().getCommit());
    List<ByteString> entries = new ArrayList<>();
    long bytes = 0;
    boolean changesDatabase = false;
    boolean isCutShort = commit.systemWrites().stream().anyMatch(ChangeLine::saysValueIsCutShort);
    for (KeyRange range : commit.rare().getClearsList()) {
      changesDatabase |= SqliteFile.hasRow(range.getFrom());
      FieldRow.mapBetween(range.getFrom(), range.getTo())
          .ifPresent(
              map ->
                  entries.add(
                      bytesOf(
                          Entries.member("map", map, new StringBuilder("{"))
                              + ",\"cleared\":true}")));
    }
    for (Entry write : commit.copyOfWrites()) {
      if (SqliteFile.hasRow(write.getKey())) {
        changesDatabase = true;
      } else if (!StateKeys.isLasting(write.getKey()) && !isCutShort) {
        Optional<String> entry =
            bytes < MOST_JSON_BYTES
                ? Entries.of(write, /* isExact= */ false, () -> languages.of(type))
                : Entries.asStored(write);
        if (entry.isPresent()) {
          entries.add(bytesOf(entry.get()));
          bytes += entries.getLast().size();
        }
      }
    }
    if (entries.isEmpty()
        && !changesDatabase
        && !commit.deletesObject()
        && commit.eventCount() == 0) {
      return ByteString.EMPTY;
    }
    List<ByteString> line = new ArrayList<>();
    line.add(
        bytesOf(
            startOf(change, commit.sequence())
                .append(commit.deletesObject() ? ",\"deleted\":true" : "")
                .append(change.hasScrubbed() ? ",\"purged\":true" : "")));
    addList("entries", entries, line);
    line.add(bytesOf(changesDatabase ? ",\"database\":true" : ""));
    addList("events", commit.copyOfEvents().stream().map(ChangeLine::eventOf).toList(), line);
    line.add(bytesOf("}\n"));
    return ByteString.copyFrom(line);
  }

  private static StringBuilder startOf(Change change, long sequence) {
    StringBuilder line = Entries.member("object", change.getObject(), new StringBuilder("{"));
    line.append(",\"sequence\":").append(sequence).append(',');
    return Entries.member("time", Times.instant(change.getTime()).toString(), line);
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
  private static ByteString eventOf(ByteString event) {
    return bytesOf(JsonText.compact(event.toStringUtf8()).orElse("null"));
  }

  private static void addList(String name, List<ByteString> items, List<ByteString> line) {
    if (!items.isEmpty()) {
      line.add(bytesOf(",\"" + name + "\":["));
      items.forEach(item -> Collections.addAll(line, item, COMMA));
      line.set(line.size() - 1, bytesOf("]"));
    }
  }

  private static ByteString bytesOf(CharSequence text) {
    return ByteString.copyFromUtf8(text.toString());
  }
}
