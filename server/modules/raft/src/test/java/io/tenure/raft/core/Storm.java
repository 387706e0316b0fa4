package io.tenure.raft.core;

import com.google.protobuf.ByteString;
import io.tenure.raft.ReplicaId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * Plays one seed: messages are lost, repeated and overtaken, disks lag, replicas crash and the
 * voters change. Then all faults end, and the group must bring every voter up to date.
 */
public final class Storm implements LongFunction<Map<String, Integer>> {
  private static final long STEP_NANOS = Duration.ofMillis(20).toNanos();
  private static final int STEPS_PER_BEAT = 10;
  private static final int STORMY_STEPS = 3000;
  private static final int MOST_CALM_STEPS = 3000;
  private static final ByteString LARGE = ByteString.copyFrom(new byte[Calls.APPEND_BYTES + 1]);

  private final Circle circle = new Circle();
  private final Set<ReplicaId> cutOff = new HashSet<>();
  private final Set<ReplicaId> slowDisks = new HashSet<>();
  private final Map<String, Integer> counts = new TreeMap<>();
  private Random random;
  private double lossRate;
  private double deliveryRate;
  private double faultRate;
  private boolean isCalm;
  private int proposals;

  /** Returns how often each rare thing happened. An instance plays only once. */
  @Override
  public Map<String, Integer> apply(long seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    lossRate = random.nextDouble(0.15);
    deliveryRate = random.nextDouble(0.2, 1);
    faultRate = random.nextDouble(0.005, 0.06);
    for (Member member : circle.members.values()) {
      member.start(random.nextLong());
      member.hasRoom = () -> isCalm || !chance(0.1);
    }
    for (int step = 0; step < STORMY_STEPS; step++) {
      if (chance(faultRate)) {
        disturb(anyOf(List.copyOf(circle.members.values())));
      }
      step(step);
    }
    demandProgress();
    counts.put("changes of voters", circle.invariants.changesOfVoters);
    return counts;
  }

  private void disturb(Member any) {
    Member member =
        circle.running().stream()
            .filter(it -> it.raft.leads() && chance(0.4))
            .findFirst()
            .orElse(any);
    switch (random.nextInt(7)) {
      case 0 -> member.raft = null;
      case 1 -> member.start(random.nextLong());
      case 2 -> cutOff.add(member.id);
      case 3 -> slowDisks.add(member.id);
      case 4 -> circle.running().forEach(it -> it.raft.linkLost(member.id.node()));
      default -> heal();
    }
  }

  private void heal() {
    cutOff.clear();
    slowDisks.clear();
    circle.members.values().stream()
        .filter(member -> member.raft == null)
        .forEach(member -> member.start(random.nextLong()));
  }

  private void demandProgress() {
    heal();
    isCalm = true;
    long goal = circle.invariants.committedIndex() + 10;
    for (int step = 0; !haveAllVotersApplied(goal); step++) {
      Invariants.require(step < MOST_CALM_STEPS, "there is no progress without faults");
      step(step);
    }
  }

  private boolean haveAllVotersApplied(long index) {
    Voters voters = circle.invariants.voters();
    return !voters.areChanging()
        && voters.all().stream().allMatch(it -> circle.members.get(it).appliedIndex >= index);
  }

  private void step(int number) {
    circle.nowNanos += STEP_NANOS;
    carryLetters();
    for (Member member : circle.running()) {
      if (number % STEPS_PER_BEAT == 0) {
        member.raft.beat(circle.nowNanos);
      }
      runDisk(member);
      if (member.raft.leads()) {
        lead(member);
      } else {
        standIfLeaderless(member);
      }
      if (chance(0.004)) {
        member.checkpoint();
      }
      if (chance(0.01)) {
        member.raft.freeMemory();
      }
      if (isCalm || chance(0.8)) {
        member.flush();
      }
    }
  }

  private void carryLetters() {
    List<Circle.Letter> letters = new ArrayList<>(circle.letters);
    circle.letters.clear();
    for (Circle.Letter letter : letters) {
      if (isCalm) {
        deliver(letter);
      } else if (!chance(deliveryRate)) {
        circle.letters.add(letter);
      } else if (!chance(lossRate)
          && !cutOff.contains(letter.from())
          && !cutOff.contains(letter.to())) {
        deliver(letter);
        if (chance(0.05)) {
          circle.letters.add(letter);
        }
      }
    }
  }

  private void deliver(Circle.Letter letter) {
    Member receiver = circle.members.get(letter.to());
    long checkpointIndex = receiver.disk.checkpoint.index();
    Position end = receiver.raft == null ? Position.EMPTY : receiver.raft.log().end();
    circle.deliver(letter);
    if (receiver.disk.checkpoint.index() > checkpointIndex) {
      count("checkpoints installed");
    } else if (receiver.raft != null && receiver.raft.log().termAt(end.index()) != end.term()) {
      count("tails replaced");
    }
  }

  private void runDisk(Member member) {
    double speed = isCalm ? 1 : slowDisks.contains(member.id) ? 0.02 : 0.8;
    MemoryDisk disk = member.disk;
    while (!disk.logSteps.isEmpty() && chance(speed)) {
      disk.logSteps.remove().accept(member.raft);
    }
    if (!disk.voteSteps.isEmpty() && chance(speed)) {
      disk.voteSteps.remove().accept(member.raft);
    }
    if (!disk.reads.isEmpty() && chance(speed)) {
      disk.endRead(member.raft, circle.nowNanos);
      count("reads");
    }
  }

  private void lead(Member member) {
    Raft raft = member.raft;
    member.heardNanos = circle.nowNanos;
    if (raft.isPartialVoter()) {
      passLogOn(raft);
    } else if (chance(0.2)) {
      raft.propose(raft.term(), chance(0.1) ? LARGE : ByteString.copyFromUtf8("" + proposals++));
    } else if (!isCalm && chance(0.03)) {
      command(raft);
    }
  }

  private void passLogOn(Raft raft) {
    count("partial leaders");
    Voters voters = raft.log().newestVoters().voters();
    raft.savedByPeers().entrySet().stream()
        .filter(it -> !voters.includePartly(it.getKey()) && it.getValue() == raft.log().lastIndex())
        .map(Map.Entry::getKey)
        .sorted()
        .findFirst()
        .ifPresent(successor -> raft.urgeToStand(successor, circle.nowNanos));
  }

  private void command(Raft raft) {
    List<ReplicaId> replicas = new ArrayList<>(circle.members.keySet());
    Collections.shuffle(replicas, random);
    switch (random.nextInt(6)) {
      case 0 -> raft.setLearners(replicas.subList(0, random.nextInt(3)), circle.nowNanos);
      case 1 -> raft.callOffChange(circle.nowNanos);
      case 2 -> {
        if (raft.handOverTo(replicas.getFirst(), circle.nowNanos)) {
          count("hand-overs");
        }
      }
      default -> raft.changeVoters(replicas.subList(0, random.nextInt(2, 5)), circle.nowNanos);
    }
  }

  /** In a storm, some stand far too early. */
  private void standIfLeaderless(Member member) {
    if (circle.nowNanos - member.heardNanos > Circle.ELECTION_NANOS || (!isCalm && chance(0.003))) {
      member.raft.forgetLeader();
      if (chance(member.raft.isPartialVoter() ? 0.01 : 0.05)) {
        member.raft.askForPreVotes(circle.nowNanos);
      }
    }
  }

  private void count(String what) {
    counts.merge(what, 1, Integer::sum);
  }

  private boolean chance(double rate) {
    return random.nextDouble() < rate;
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
