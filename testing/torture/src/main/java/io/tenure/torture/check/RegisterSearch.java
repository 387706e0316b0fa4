package io.tenure.torture.check;

import static java.util.Comparator.comparingLong;

import io.tenure.torture.history.Json;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Looks for a total order of a register's operations: the depth-first search of Wing and Gong, with
 * Lowe's memory of the positions already tried.
 *
 * <p>An outage leaves dozens of writes open at once, and trying every subset of them would never
 * end. Three rules avoid that and lose no order. A read that fits is taken at once. A write is
 * taken before it is due only for the sake of the step after it. And a set that was open when
 * another one was taken may be passed over, as if it had come just before.
 */
final class RegisterSearch {
  private static final int POSITIONS_LIMIT = 2_000_000;

  /**
   * A partial order. Its next step happens when step {@code due} is answered, the latest it can.
   *
   * @param due the first step not yet taken, by time of answer
   * @param early the later steps already taken, counted from {@code due}
   * @param doubtsUsed the writes in doubt that were taken to have applied
   * @param overwrittenMicros when a set was last taken
   * @param unneeded whether the last write, so far, might as well have been left for later
   */
  private record Position(
      int due,
      BitSet early,
      BitSet doubtsUsed,
      JsonNode value,
      long overwrittenMicros,
      boolean unneeded) {}

  /** Where the longest order ends: the register holds {@code value} and {@code step} is due. */
  record DeadEnd(RegisterStep step, JsonNode value, boolean exhaustive) {}

  private final List<RegisterStep> steps;
  private final List<RegisterStep> doubts;
  private final List<List<Integer>> openWhenDue = new ArrayList<>();
  private final Map<JsonNode, Long> neededUntilMicros = new HashMap<>();
  private final Map<Position, List<BitSet>> tried = new HashMap<>();

  RegisterSearch(List<RegisterStep> all) {
    List<RegisterStep> tightened = RegisterStep.tighten(all);
    steps =
        tightened.stream()
            .filter(RegisterStep::happened)
            .sorted(comparingLong(RegisterStep::untilMicros))
            .toList();
    doubts = tightened.stream().filter(step -> !step.happened()).toList();
    for (int index = 0; index < steps.size(); index++) {
      RegisterStep step = steps.get(index);
      long fromMicros = step.operation().fromMicros();
      openWhenDue.add(new ArrayList<>());
      for (int due = index; due >= 0 && fromMicros <= dueMicros(due); due--) {
        openWhenDue.get(due).add(index);
      }
      if (step.needs() != null) {
        neededUntilMicros.merge(step.needs(), fromMicros, Math::max);
      }
    }
  }

  /** Returns null if there is an order. */
  DeadEnd search() {
    var furthest = new Position(0, new BitSet(), new BitSet(), Json.NULL, Long.MIN_VALUE, false);
    Deque<Position> untried = new ArrayDeque<>(List.of(furthest));
    for (int count = 0; count < POSITIONS_LIMIT && !untried.isEmpty(); count++) {
      Position position = untried.pop();
      if (position.due() == steps.size()) {
        return null;
      }
      if (isNew(position)) {
        furthest = position.due() > furthest.due() ? position : furthest;
        successors(position).reversed().forEach(untried::push);
      }
    }
    return new DeadEnd(steps.get(furthest.due()), furthest.value(), untried.isEmpty());
  }

  /** A position is no better than one already tried that used up only some of the same doubts. */
  private boolean isNew(Position at) {
    var place =
        new Position(at.due(), at.early(), null, at.value(), at.overwrittenMicros(), at.unneeded());
    List<BitSet> earlier = tried.computeIfAbsent(place, _ -> new ArrayList<>());
    return earlier.stream().noneMatch(used -> used.stream().allMatch(at.doubtsUsed()::get))
        && earlier.add(at.doubtsUsed());
  }

  /** The likeliest first. */
  private List<Position> successors(Position at) {
    List<Integer> open =
        openWhenDue.get(at.due()).stream().filter(i -> !at.early().get(i - at.due())).toList();
    for (int index : open) {
      if (steps.get(index).writes() == null && steps.get(index).fits(at.value())) {
        return List.of(passOver(at, index));
      }
    }
    List<Position> successors = new ArrayList<>();
    RegisterStep due = steps.get(at.due());
    if (due.overwrites()
        && !at.unneeded()
        && due.operation().fromMicros() <= at.overwrittenMicros()
        && !neededUntilMicros.containsKey(due.writes())) {
      successors.add(passOver(at, at.due()));
    }
    // No value is written twice, so one that a later call saw cannot be replaced yet, and one that
    // an open cas replaced can be replaced by nothing else.
    if (neededUntilMicros.getOrDefault(at.value(), Long.MIN_VALUE) > dueMicros(at.due())) {
      return successors;
    }
    for (int index : open) {
      if (at.value().equals(steps.get(index).needs())) {
        successors.add(write(at, passOver(at, index), steps.get(index), at.doubtsUsed(), false));
        return successors;
      }
    }
    for (int index : open) {
      RegisterStep step = steps.get(index);
      if (canWrite(at, step)) {
        boolean unneeded = step.overwrites() && index != at.due();
        successors.add(write(at, passOver(at, index), step, at.doubtsUsed(), unneeded));
      }
    }
    IntStream.range(0, doubts.size())
        .filter(index -> !at.doubtsUsed().get(index) && canWrite(at, doubts.get(index)))
        .mapToObj(index -> write(at, at, doubts.get(index), with(at.doubtsUsed(), index), true))
        .forEach(successors::add);
    return successors;
  }

  private boolean canWrite(Position at, RegisterStep step) {
    return step.writes() != null
        && step.fits(at.value())
        && step.operation().fromMicros() <= dueMicros(at.due())
        && !(at.unneeded() && step.overwrites());
  }

  /** Counts a step as taken, and leaves the value alone. */
  private static Position passOver(Position at, int index) {
    BitSet taken = with(at.early(), index - at.due());
    int advance = taken.nextClearBit(0);
    BitSet early = taken.get(advance, Math.max(advance, taken.length()));
    return new Position(
        at.due() + advance, early, at.doubtsUsed(), at.value(), at.overwrittenMicros(), false);
  }

  private Position write(
      Position from, Position to, RegisterStep step, BitSet doubtsUsed, boolean unneeded) {
    long overwrittenMicros = step.overwrites() ? dueMicros(from.due()) : from.overwrittenMicros();
    return new Position(
        to.due(), to.early(), doubtsUsed, step.writes(), overwrittenMicros, unneeded);
  }

  private long dueMicros(int index) {
    return steps.get(index).untilMicros();
  }

  private static BitSet with(BitSet bits, int index) {
    var copy = (BitSet) bits.clone();
    copy.set(index);
    return copy;
  }
}
