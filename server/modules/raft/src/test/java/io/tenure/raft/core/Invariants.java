package io.tenure.raft.core;

import io.tenure.raft.ReplicaId;
import io.tenure.wire.RaftMessage.Call;
import io.tenure.wire.RaftMessage.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What must hold in a {@link Circle} at every step. It asks no replica whether it is right. */
final class Invariants {
  /** An entry, and the term of the first replica to apply it. */
  private record Commit(Entry entry, long term) {}

  private record Voting(ReplicaId voter, long term) {}

  private final Circle circle;
  private final List<Commit> commits = new ArrayList<>();
  private final Map<Long, ReplicaId> leaders = new HashMap<>();
  private final Map<Voting, ReplicaId> votes = new HashMap<>();
  private Voters voters;
  int changesOfVoters;

  Invariants(Circle circle) {
    this.circle = circle;
    this.voters = Voters.of(circle.founders);
  }

  long committedIndex() {
    return commits.size();
  }

  Voters voters() {
    return voters;
  }

  void observe(Member member) {
    Raft raft = member.raft;
    require(member.heldRoomBytes >= 0, "room is given back twice");
    require(!raft.isFollower() || member.heldRoomBytes == 0, "room is never given back");
    if (raft.leads() && !member.id.equals(leaders.get(raft.term()))) {
      require(leaders.put(raft.term(), member.id) == null, "a term has two leaders");
      for (Commit commit : commits) {
        long index = commit.entry.index();
        require(
            commit.term > raft.term()
                || index <= raft.checkpoint().index()
                || raft.log().termAt(index) == commit.entry.term(),
            "a leader lacks a committed entry");
      }
    }
  }

  void sent(Circle.Letter letter) {
    Vote saved = circle.members.get(letter.from()).disk.vote;
    Call call = letter.call();
    Reply reply = letter.reply();
    if (call != null && call.getKind() == Call.Kind.VOTE) {
      voted(new Voting(letter.from(), call.getTerm()), letter.from(), saved);
    } else if (reply != null
        && reply.getKind() == Call.Kind.VOTE
        && reply.getVerdict() == Reply.Verdict.YES) {
      voted(new Voting(letter.from(), reply.getTerm()), letter.to(), saved);
    }
  }

  private void voted(Voting voting, ReplicaId candidate, Vote saved) {
    require(
        saved.term() > voting.term || saved.equals(new Vote(voting.term, Optional.of(candidate))),
        "a vote is sent before it is saved");
    require(
        votes.computeIfAbsent(voting, _ -> candidate).equals(candidate), "a replica votes twice");
  }

  void applied(Member member, List<Entry> entries, long lastIndex) {
    require(member.appliedIndex + entries.size() == lastIndex, "entries are skipped or repeated");
    for (Entry entry : entries) {
      require(member.disk.has(entry), "an entry is applied that its own disk lacks");
      if (entry.index() > commits.size()) {
        commit(new Commit(entry, member.raft.term()), member);
      }
      require(
          commits.get((int) entry.index() - 1).entry.equals(entry),
          "different entries are applied");
    }
  }

  private void commit(Commit commit, Member member) {
    Entry entry = commit.entry;
    // A leader counts by the newest voters in its log, which may come after this entry.
    List<Voters> possible = new ArrayList<>(List.of(voters));
    for (Member other : circle.members.values()) {
      other.disk.between(entry.index(), Long.MAX_VALUE - 1).stream()
          .filter(Entry::namesVoters)
          .forEach(it -> possible.add(it.voters()));
    }
    possible.add(member.raft.log().newestVoters().voters());
    require(
        possible.stream()
            .anyMatch(it -> isOnMost(it.current(), entry) && isOnMost(it.old(), entry)),
        "an entry is committed that no quorum has on disk");
    commits.add(commit);
    if (entry.namesVoters() && !entry.voters().equals(voters)) {
      voters = entry.voters();
      changesOfVoters++;
    }
  }

  private boolean isOnMost(List<ReplicaId> set, Entry entry) {
    return set.isEmpty()
        || 2 * set.stream().filter(it -> circle.members.get(it).disk.has(entry)).count()
            > set.size();
  }

  void installed(Member member, Checkpoint checkpoint) {
    require(checkpoint.index() > member.appliedIndex, "a checkpoint takes a replica back");
    require(
        commits.get((int) checkpoint.index() - 1).entry.term() == checkpoint.end().term(),
        "a checkpoint is of another history");
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }
}
