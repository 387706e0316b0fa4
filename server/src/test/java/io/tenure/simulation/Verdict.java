package io.tenure.simulation;

import static java.util.stream.Collectors.groupingBy;

import io.tenure.edge.Code;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Holds what the clients of one object saw against its final tape, one promise at a time. */
record Verdict(List<Long> tape, List<Attempt> attempts, List<SimSocket> sockets, Weather weather) {
  private static final Set<Code> EXPECTED =
      Set.of(Code.OK, Code.REJECTED, Code.KEY_EXPIRED, Code.UNAVAILABLE, Code.TIMEOUT);

  void check(boolean mayBeOverloaded) {
    for (Attempt attempt : attempts) {
      require(
          attempt.result == null
              || EXPECTED.contains(attempt.result.code())
              || ((mayBeOverloaded || weather.hasFlood())
                  && attempt.result.code() == Code.OVERLOADED),
          () -> "unexpected: " + attempt);
    }
    keysAreKept();
    atMostOnce();
    saved();
    linearizable();
    fenced();
    sockets.forEach(this::socketOrder);
    sockets.forEach(this::events);
  }

  /** A key that carries a time is at the mercy of the shard's first wall clock; no other is. */
  private void keysAreKept() {
    Map<String, Long> firstSentNanos = new HashMap<>();
    attempts.forEach(attempt -> firstSentNanos.merge(attempt.key, attempt.startNanos, Math::min));
    double shortestNanos = weather.keyWindow().toNanos() / weather.fastestClockRate();
    for (Attempt attempt : attempts) {
      boolean expired = attempt.result != null && attempt.result.code() == Code.KEY_EXPIRED;
      require(
          !expired
              || !attempt.key.startsWith("opaque")
              || attempt.endNanos - firstSentNanos.get(attempt.key) >= shortestNanos,
          () -> "P4: a key expired within its window: " + attempt);
    }
  }

  private void atMostOnce() {
    require(Set.copyOf(tape).size() == tape.size(), () -> "P4: a mark was applied twice: " + tape);
    Map<Long, List<Attempt>> byMark =
        attempts.stream().collect(groupingBy(attempt -> attempt.mark));
    for (long mark : tape) {
      List<Attempt> tries = byMark.get(mark);
      require(
          tries.stream().anyMatch(Attempt::mayHaveApplied)
              && tries.stream()
                  .noneMatch(a -> a.result != null && a.result.code() == Code.REJECTED),
          () -> "P4: applied, though every answer said no: " + tries);
    }
  }

  private void saved() {
    for (Attempt attempt : succeeded()) {
      long length = attempt.length();
      boolean agrees =
          length <= tape.size()
              && (attempt.isRead()
                  ? attempt.marksRead().equals(tape.subList(0, (int) length))
                  : tape.get((int) length - 1) == attempt.mark);
      require(agrees, () -> "P1: %s, but in the end the tape is %s".formatted(attempt, tape));
    }
  }

  /** The tape gives the one order, so what is left to check is that it agrees with real time. */
  private void linearizable() {
    Map<Long, Long> firstSent = new HashMap<>();
    attempts.forEach(attempt -> firstSent.merge(attempt.mark, attempt.startStep, Math::min));
    for (Attempt earlier : succeeded()) {
      for (long mark : tape.subList(0, (int) earlier.length())) {
        require(
            firstSent.get(mark) < earlier.endStep,
            () -> "P2: mark %d was sent after, yet comes before, %s".formatted(mark, earlier));
      }
    }
    for (Attempt read : succeeded().stream().filter(Attempt::isRead).toList()) {
      require(read.length() >= lengthSeenBefore(read.startStep), () -> "P2: a stale read: " + read);
    }
  }

  private long lengthSeenBefore(long step) {
    return succeeded().stream()
        .filter(a -> a.endStep < step)
        .mapToLong(Attempt::length)
        .max()
        .orElse(0);
  }

  private void fenced() {
    Map<Long, String> owners = new HashMap<>();
    List<Attempt> answered = succeeded().stream().filter(a -> a.result.epoch() != 0).toList();
    for (Attempt later : answered) {
      String owner = owners.computeIfAbsent(later.result.epoch(), _ -> later.result.owner());
      require(owner.equals(later.result.owner()), () -> "P3: two owners of one epoch: " + later);
      for (Attempt earlier : weather.clocksAreSound() ? answered : List.<Attempt>of()) {
        require(
            earlier.endStep > later.startStep || earlier.result.epoch() <= later.result.epoch(),
            () -> "P0: an older epoch answered %s after %s".formatted(later, earlier));
      }
    }
  }

  private void socketOrder(SimSocket socket) {
    long reached = 0;
    for (Attempt call : socket.calls) {
      boolean counts = call.isRead() ? call.succeeded() : tape.contains(call.mark);
      if (counts) {
        long length = call.isRead() ? call.length() : tape.indexOf(call.mark) + 1;
        require(
            call.isRead() ? length >= reached : length > reached,
            () -> "order: %s came out of turn among %s".formatted(call, socket.calls));
        reached = length;
      }
    }
  }

  private void events(SimSocket socket) {
    if (socket.hello < 0) {
      return;
    }
    require(
        socket.isOpen() ? socket.position == tape.size() : socket.position <= tape.size(),
        () -> "events: a socket got to %d, but the tape is %s".formatted(socket.position, tape));
    socket.marks.forEach(
        (number, mark) ->
            require(
                tape.get(number.intValue() - 1).equals(mark),
                () -> "events: there came %s, but the tape is %s".formatted(socket.marks, tape)));
    for (long skipped : socket.skips) {
      require(
          skipped <= tape.size() - weather.eventsKept(),
          () -> "events: a reset to %d, though that event is still kept".formatted(skipped));
    }
    require(
        (socket.after.isPresent() && !socket.wasAhead())
            || !weather.clocksAreSound()
            || socket.start >= lengthSeenBefore(socket.startStep),
        () -> "P2: a socket was given the stale number " + socket.start);
  }

  private List<Attempt> succeeded() {
    return attempts.stream().filter(Attempt::succeeded).toList();
  }

  private static void require(boolean promise, Supplier<String> otherwise) {
    if (!promise) {
      throw new AssertionError(otherwise.get());
    }
  }
}
