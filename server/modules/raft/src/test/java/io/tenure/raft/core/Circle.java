package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Five replicas in one thread, of which a, b and c found the group. Nothing happens by itself. */
final class Circle {
  static final long ELECTION_NANOS = Duration.ofSeconds(1).toNanos();

  /** It has a call or a reply. */
  record Letter(ReplicaId from, ReplicaId to, Call call, Reply reply) {}

  final List<ReplicaId> founders = idsOf("a", "b", "c");
  final Map<ReplicaId, Member> members = new TreeMap<>();
  final List<Letter> letters = new ArrayList<>();
  final Invariants invariants = new Invariants(this);
  long nowNanos;

  /** Null while nobody reads it. */
  List<String> transcript;

  Circle() {
    idsOf("a", "b", "c", "d", "e").forEach(id -> members.put(id, new Member(this, id)));
  }

  static List<ReplicaId> idsOf(String... nodes) {
    return Stream.of(nodes).map(ReplicaId::parse).toList();
  }

  List<Member> running() {
    return members.values().stream().filter(member -> member.raft != null).toList();
  }

  void post(Letter letter) {
    note(
        () ->
            "%s > %s: %s"
                .formatted(
                    letter.from,
                    letter.to,
                    letter.call == null ? Words.of(letter.reply) : Words.of(letter.call)));
    invariants.sent(letter);
    letters.add(letter);
  }

  void deliver(Letter letter) {
    Member receiver = members.get(letter.to);
    if (receiver.raft != null && letter.call != null) {
      receiver.called(letter.from, letter.call);
    } else if (receiver.raft != null) {
      receiver.raft.replied(letter.from, letter.reply, nowNanos);
    }
  }

  void note(Supplier<String> line) {
    if (transcript != null) {
      transcript.add(line.get());
    }
  }
}
