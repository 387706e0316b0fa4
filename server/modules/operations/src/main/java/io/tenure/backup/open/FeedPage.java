package io.tenure.backup.open;

import com.google.protobuf.ByteString;
import io.tenure.backup.BackupException;
import io.tenure.backup.archive.ChangeReader;
import io.tenure.backup.archive.Times;
import io.tenure.runtime.shapes.Place.Language;
import io.tenure.wire.Change;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Group;
import io.tenure.wire.Jurisdictions;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The lines of one answer of the feed, and the cursor after them. */
final class FeedPage {
  private static final int CHANGES_BYTES = 512 << 10;

  /** A page that has grown so far ends before its reader's position. */
  private static final int MOST_BYTES = 4 << 20;

  private final ChangeReader reader;
  private final ClusterMap map;
  private final String jurisdiction;
  private final Languages languages;
  private final Map<String, Optional<Language>> asked = new HashMap<>();
  private ByteString lines = ByteString.EMPTY;
  private long reached;

  FeedPage(ChangeReader reader, ClusterMap map, String jurisdiction, Languages languages) {
    this.reader = reader;
    this.map = map;
    this.jurisdiction = jurisdiction;
    this.languages = type -> asked.computeIfAbsent(type, languages::of);
    this.reached = reader.position();
  }

  boolean isEmpty() {
    return lines.isEmpty();
  }

  /** It must be empty. */
  void readOn() throws BackupException, IOException, InterruptedException {
    for (Change change : reader.next(CHANGES_BYTES)) {
      if (lines.size() >= MOST_BYTES && change.getTime() > reached) {
        return;
      }
      lines = lines.concat(lineOf(change));
      reached = change.getTime();
    }
    reached = reader.position();
  }

  private ByteString lineOf(Change change) throws IOException {
    int shard = ChangeReader.movesTo(change);
    if (shard == 0) {
      String owner = Jurisdictions.in(map).of(change.getObject());
      return change.hasScrubbed() && !owner.isEmpty() && !owner.equals(jurisdiction)
          ? ChangeLine.ofWithheld(change, owner)
          : ChangeLine.of(change, languages);
    }
    List<Group> known =
        Stream.concat(map.getGroupsList().stream(), map.getRetiredShardsList().stream()).toList();
    if (known.stream().allMatch(it -> it.getId() < shard)) {
      throw new IOException("this node has not heard of shard %d yet".formatted(shard));
    }
    String target =
        known.stream()
            .filter(it -> it.getId() == shard)
            .map(Group::getJurisdiction)
            .findFirst()
            .orElse("");
    return target.isEmpty() || target.equals(jurisdiction)
        ? ByteString.EMPTY
        : ChangeLine.ofDeparture(change, target);
  }

  Cursor cursor() {
    return new Cursor(map.getCluster(), reached);
  }

  ByteString finish() {
    StringBuilder last = Entries.member("cursor", cursor().toString(), new StringBuilder("{"));
    Entries.member("time", Times.instant(reached).toString(), last.append(',')).append("}\n");
    return lines.concat(ByteString.copyFromUtf8(last.toString()));
  }
}
