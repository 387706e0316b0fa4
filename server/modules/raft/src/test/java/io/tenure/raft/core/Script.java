package io.tenure.raft.core;

import com.google.protobuf.ByteString;
import io.tenure.raft.ReplicaId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Plays the commands of a transcript, which are the lines that begin with a dollar sign, and writes
 * down what follows from each. After a command, letters and disks run until all is quiet.
 */
final class Script {
  private final Circle circle = new Circle();
  private final Set<String> cutOff = new HashSet<>();
  private final Set<String> deaf = new HashSet<>();
  private final Set<String> heldDisks = new HashSet<>();
  private long starts;

  Script() {
    circle.members.values().forEach(this::start);
  }

  List<String> play(List<String> lines) {
    List<String> played = new ArrayList<>();
    for (String line : lines) {
      if (!line.startsWith(" ")) {
        played.add(line);
      }
      if (line.startsWith("$ ")) {
        boolean isQuiet = line.startsWith("$ quietly ");
        circle.transcript = isQuiet ? null : new ArrayList<>();
        for (String command : line.replaceFirst("\\$ (quietly )?", "").split("; ", -1)) {
          run(command.split(" ", -1));
          settle();
        }
        Stream.ofNullable(circle.transcript)
            .flatMap(List::stream)
            .forEach(it -> played.add("  " + it));
      }
    }
    return played;
  }

  private void run(String[] words) {
    Member member = circle.members.get(ReplicaId.parse(words[0]));
    List<String> rest = List.of(words).subList(2, words.length);
    List<ReplicaId> named = rest.stream().map(ReplicaId::parse).toList();
    Raft raft = member.raft;
    long now = circle.nowNanos;
    switch (words[1]) {
      case "stands" -> {
        circle.running().forEach(it -> it.raft.forgetLeader());
        raft.askForPreVotes(now);
      }
      case "asks" -> {
        raft.forgetLeader();
        raft.askForPreVotes(now);
      }
      case "proposes" -> rest.forEach(it -> propose(raft, it));
      case "beats" ->
          raft.beat(circle.nowNanos += millis(rest.isEmpty() ? "200" : rest.getFirst()));
      case "beats-at-distances" -> beatAtDistances(member, rest);
      case "waits" -> circle.nowNanos += millis(rest.getFirst());
      case "changes-voters-to" -> raft.changeVoters(named, now);
      case "calls-off" -> raft.callOffChange(now);
      case "teaches" -> raft.setLearners(named, now);
      case "hands-over-to" -> raft.handOverTo(named.getFirst(), now);
      case "overrides-voters" -> raft.overrideVoters(Voters.of(named));
      case "borrows-from" -> borrow(raft, circle.members.get(named.getFirst()).disk);
      case "forgets-its-leader" -> raft.forgetLeader();
      case "checkpoints" -> member.checkpoint();
      case "closes" -> {
        raft.close(now);
        member.raft = null;
      }
      case "crashes" -> member.raft = null;
      case "restarts" -> start(member);
      case "loses-its-log" -> {
        member.disk.entries.clear();
        start(member);
      }
      case "is-cut-off" -> cutOff.add(words[0]);
      case "gets-no-entries" -> deaf.add(words[0]);
      case "holds-its-disk" -> heldDisks.add(words[0]);
      case "recovers" -> List.of(cutOff, deaf, heldDisks).forEach(it -> it.remove(words[0]));
      default -> throw new IllegalArgumentException("no such command: " + words[1]);
    }
  }

  private void start(Member member) {
    member.start(++starts << 48);
  }

  /** A number stands for so many KiB. */
  private void propose(Raft raft, String data) {
    ByteString bytes =
        data.matches("\\d+")
            ? ByteString.copyFrom(new byte[Integer.parseInt(data) << 10])
            : ByteString.copyFromUtf8(data);
    if (raft.propose(raft.term(), bytes) == 0) {
      circle.note(() -> "the proposal is dropped");
    }
  }

  private static void borrow(Raft raft, MemoryDisk lender) {
    raft.appendWithoutLeader(lender.between(raft.log().lastIndex() + 1, Integer.MAX_VALUE));
  }

  /** The peers answer after these round trips, in the order of their names. */
  private void beatAtDistances(Member leader, List<String> roundTrips) {
    long begunNanos = circle.nowNanos;
    leader.raft.beat(begunNanos);
    leader.flush();
    deliverAll();
    circle.running().forEach(Member::flush);
    circle.running().forEach(Member::finishDiskWork);
    circle.running().forEach(Member::flush);
    for (String roundTrip : roundTrips) {
      circle.nowNanos = begunNanos + millis(roundTrip);
      circle.deliver(circle.letters.removeFirst());
    }
  }

  private void settle() {
    boolean isBusy = true;
    while (isBusy) {
      circle.running().forEach(Member::flush);
      isBusy = !circle.letters.isEmpty();
      deliverAll();
      for (Member member : circle.running()) {
        isBusy |= !heldDisks.contains(member.id.node()) && member.finishDiskWork();
      }
    }
  }

  private void deliverAll() {
    while (!circle.letters.isEmpty()) {
      Circle.Letter letter = circle.letters.removeFirst();
      boolean hasEntries = letter.call() != null && letter.call().getHasEntries();
      if (!cutOff.contains(letter.from().node())
          && !cutOff.contains(letter.to().node())
          && !(hasEntries && deaf.contains(letter.to().node()))) {
        circle.deliver(letter);
      }
    }
  }

  private static long millis(String number) {
    return Duration.ofMillis(Long.parseLong(number)).toNanos();
  }
}
