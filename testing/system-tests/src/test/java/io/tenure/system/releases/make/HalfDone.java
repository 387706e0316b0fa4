package io.tenure.system.releases.make;

import com.google.protobuf.ByteString;
import io.tenure.system.releases.Release;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the transactions, moves and transfers that are half done in an old release's logs. The
 * numbers are those of its shard.proto, moves.proto and transfers.proto, which cannot change now.
 */
final class HalfDone {
  private static final byte PREPARED_ROW = (byte) 0xf7;
  private static final byte DECISION_ROW = (byte) 0xf8;

  private final Journeys moves = new Journeys(/* committedStep= */ 2);
  private final Journeys transfers = new Journeys(/* committedStep= */ 3);
  private final Map<String, List<LoggedCommit>> commitsByObject = new HashMap<>();

  /** Moves or transfers: a source logs steps, and a target logs pieces and then the verdict. */
  private static final class Journeys {
    final long committedStep;
    final Map<String, Long> steps = new HashMap<>();
    final Set<String> arriving = new HashSet<>();
    final Set<String> judged = new HashSet<>();

    Journeys(long committedStep) {
      this.committedStep = committedStep;
    }

    Set<String> unjudged(boolean isCommitted) {
      var found = new TreeSet<>(arriving);
      found.removeAll(judged);
      found.removeIf(
          id -> Long.compare(steps.getOrDefault(id, 0L), committedStep) != (isCommitted ? 0 : -1));
      return found;
    }
  }

  /**
   * What is half done at each stage that the release has. It counts only what is so both with and
   * without the entries that one replica alone has, and so whichever replicas win the elections.
   */
  static Map<String, Set<String>> in(ShardLogs logs, Release release) {
    Map<String, Set<String>> found = new HalfDone(logs.entriesOn(1)).stages(release);
    new HalfDone(logs.entriesOn(2))
        .stages(release)
        .forEach((stage, ids) -> found.get(stage).retainAll(ids));
    found.put("logs that end in different entries", new TreeSet<>(logs.differences()));
    return found;
  }

  private HalfDone(List<Fields> entries) {
    for (Fields entry : entries) {
      for (Fields command : entry.messages(1)) {
        for (LoggedCommit commit : LoggedCommit.allIn(command.message(4))) {
          commitsByObject.computeIfAbsent(commit.object(), _ -> new ArrayList<>()).add(commit);
        }
        command.messages(240).forEach(this::noteMove);
        command.messages(250).forEach(this::noteTransfer);
      }
    }
  }

  private void noteMove(Fields command) {
    String object = command.bytes(1).toStringUtf8() + " #";
    for (Fields step : command.messages(3)) {
      String named = step.has(1) ? step.bytes(1).toStringUtf8() + " #" : object;
      moves.steps.put(named + step.number(2), step.number(4));
    }
    command.messages(4).forEach(piece -> moves.arriving.add(object + piece.number(1)));
    command.messages(5).forEach(verdict -> moves.judged.add(object + verdict.number(1)));
  }

  private void noteTransfer(Fields command) {
    command
        .messages(1)
        .forEach(step -> transfers.steps.put("#" + step.message(1).number(1), step.number(2)));
    command.messages(2).stream()
        .filter(piece -> piece.has(5))
        .forEach(piece -> transfers.arriving.add("#" + piece.number(1)));
    command.messages(3).forEach(verdict -> transfers.judged.add("#" + verdict.number(1)));
  }

  private Map<String, Set<String>> stages(Release release) {
    Map<String, Set<String>> stages = new LinkedHashMap<>();
    if (release.has(Release.MESSAGES)) {
      stages.put("moves that have sent rows, and are not committed", moves.unjudged(false));
      stages.put("moves that are committed, unknown to their target", moves.unjudged(true));
    }
    if (release.has(Release.TRANSACTIONS)) {
      stages.put("prepared callees whose root has not decided", prepared(false));
      stages.put("prepared callees whose root has committed", prepared(true));
    }
    if (release.has(Release.DEPLOYS)) {
      stages.put("transfers that have sent rows, and are not committed", transfers.unjudged(false));
      stages.put("transfers that are committed, unknown to their target", transfers.unjudged(true));
    }
    return stages;
  }

  private Set<String> prepared(boolean isDecided) {
    var callees = new TreeSet<String>();
    for (String callee : commitsByObject.keySet()) {
      for (ByteString promise : rows(callee, PREPARED_ROW)) {
        ByteString attempt = Fields.parse(promise).message(1).bytes(2);
        List<ByteString> decisions = rows(callee.replace("-peer", ""), DECISION_ROW);
        if (isDecided
            == decisions.stream().anyMatch(row -> Fields.parse(row).bytes(1).equals(attempt))) {
          callees.add(callee);
        }
      }
    }
    return callees;
  }

  /** The values that are left of an object's rows of one kind. */
  private List<ByteString> rows(String object, byte kind) {
    Map<ByteString, Optional<ByteString>> lastWrites = new HashMap<>();
    commitsByObject.getOrDefault(object, List.of()).stream()
        .sorted(Comparator.comparingLong(LoggedCommit::sequence))
        .forEach(commit -> lastWrites.putAll(commit.writes()));
    lastWrites.keySet().removeIf(key -> !key.startsWith(ByteString.copyFrom(new byte[] {kind})));
    return lastWrites.values().stream().flatMap(Optional::stream).toList();
  }
}
