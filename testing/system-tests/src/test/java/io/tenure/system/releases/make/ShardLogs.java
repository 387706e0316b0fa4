package io.tenure.system.releases.make;

import com.google.protobuf.ByteString;
import io.tenure.system.releases.ThreeNodes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the replicas of an old release's shards have in their logs. */
final class ShardLogs {
  /** A record has its length and checksum, and then JRaft's own header. */
  private static final int HEADER_BYTES = 8;

  private static final int JRAFT_HEADER_BYTES = 6;
  private static final int INDEX = 3;
  private static final int DATA = 6;

  /** For each shard, the entries of each replica. The longest log comes first. */
  private final Map<String, List<List<Fields>>> logs = new TreeMap<>();

  /** Takes at most so many entries from the end of each log. */
  ShardLogs(Path data, List<String> shards, int mostEntries) throws IOException {
    Map<String, Map<String, List<ByteString>>> newest = new TreeMap<>();
    for (String node : ThreeNodes.IDS) {
      newest.put(node, NodeLogs.in(data.resolve(node, "groups"), shards));
    }
    for (String shard : shards) {
      List<List<Fields>> replicas = new ArrayList<>();
      for (String node : ThreeNodes.IDS) {
        Path folder = data.resolve(node, "groups", shard, "log");
        replicas.add(lastOf(read(folder, mostEntries), newest.get(node).get(shard), mostEntries));
      }
      replicas.sort(Comparator.comparingLong(ShardLogs::lastIndex).reversed());
      logs.put(shard, replicas);
    }
  }

  private static List<Fields> read(Path folder, int mostEntries) throws IOException {
    List<ByteString> entries = new ArrayList<>();
    try (var files = Files.list(folder)) {
      for (Path file : files.filter(file -> file.toString().endsWith(".log")).sorted().toList()) {
        ByteBuffer records = ByteBuffer.wrap(Files.readAllBytes(file));
        while (records.remaining() > HEADER_BYTES) {
          int length = records.getInt(records.position());
          if (length <= 0 || length > records.remaining() - HEADER_BYTES) {
            break;
          }
          records.position(records.position() + HEADER_BYTES + JRAFT_HEADER_BYTES);
          entries.add(ByteString.copyFrom(records, length - JRAFT_HEADER_BYTES));
        }
      }
    }
    return entries.stream()
        .skip(Math.max(0, entries.size() - mostEntries))
        .map(Fields::parse)
        .toList();
  }

  private static List<Fields> lastOf(List<Fields> own, List<ByteString> newest, int mostEntries) {
    var byIndex = new TreeMap<Long, Fields>();
    Stream.concat(
            own.stream(), newest.stream().map(it -> Fields.parse(it.substring(JRAFT_HEADER_BYTES))))
        .forEach(entry -> byIndex.put(entry.number(INDEX), entry));
    return byIndex.values().stream().skip(Math.max(0, byIndex.size() - mostEntries)).toList();
  }

  private static long lastIndex(List<Fields> log) {
    return log.isEmpty() ? 0 : log.getLast().number(INDEX);
  }

  /** Where the logs of each shard end, for those whose replicas disagree on that. */
  List<String> differences() {
    return logs.entrySet().stream()
        .filter(
            shard -> lastIndex(shard.getValue().getFirst()) > lastIndex(shard.getValue().getLast()))
        .map(
            shard ->
                "shard "
                    + shard.getKey()
                    + " "
                    + shard.getValue().stream().map(ShardLogs::lastIndex).toList())
        .toList();
  }

  /** The shards' entries that at least so many replicas have. */
  List<Fields> entriesOn(int replicas) {
    return logs.values().stream()
        .flatMap(
            shard ->
                merged(shard).headMap(lastIndex(shard.get(replicas - 1)), true).values().stream())
        .map(entry -> entry.message(DATA))
        .toList();
  }

  /** The longest log, with the start that it has lost from another replica's. */
  private static NavigableMap<Long, Fields> merged(List<List<Fields>> shard) {
    var byIndex = new TreeMap<Long, Fields>();
    shard.forEach(log -> log.forEach(entry -> byIndex.putIfAbsent(entry.number(INDEX), entry)));
    return byIndex;
  }
}
