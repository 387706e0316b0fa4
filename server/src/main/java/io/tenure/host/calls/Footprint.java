package io.tenure.host.calls;

import io.tenure.host.Request;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.wire.CallLog;
import io.tenure.wire.Hashes;
import io.tenure.wire.LoggedCall;
import java.util.List;
import java.util.stream.Stream;

/**
 * The objects that a call may have changed: its callee, those that the callee has changed by calls
 * of its own, and those to which any of them has sent a message. A call can have undone another
 * only if their footprints overlap. Two messages to one object do not count as that, since many
 * callees may report to one log or counter.
 *
 * @param objects the hashes of their names, with the lowest bit set if only a message went there
 */
public record Footprint(List<Long> objects) {
  private static final int MOST_OBJECTS = 32;

  /** Stands for more objects than are listed. */
  private static final Long ANY_OBJECT = 0L;

  private static final long BY_MESSAGE = 1;

  static final Footprint UNKNOWN = new Footprint(List.of(ANY_OBJECT));

  /** What the callee's turn tells its caller. A client and the sender of a message need none. */
  public static List<Long> toReport(Request request, List<Outgoing> posted) {
    if (request.waitingObject().isEmpty()) {
      return List.of();
    }
    CallLog log = request.waitingTurn != null ? request.waitingTurn.log().build() : request.callLog;
    Stream<Long> called =
        log == null
            ? Stream.of()
            : log.getAppliedList().stream().flatMap(call -> of(call).objects.stream());
    Stream<Long> receivers =
        posted.stream()
            .filter(Outgoing.Message.class::isInstance)
            .map(item -> Hashes.of(((Outgoing.Message) item).receiver()) | BY_MESSAGE);
    // The caller is in the middle of its turn, so nothing that it relies on is changed there.
    long caller = Hashes.of(request.waitingObject());
    return bounded(Stream.concat(called, receivers).filter(it -> !isSame(it, caller)));
  }

  static Footprint of(LoggedCall call) {
    return of(call.getCallee(), call.getFootprintList());
  }

  static Footprint of(long callee, List<Long> reported) {
    return new Footprint(
        Stream.concat(Stream.of(callee & ~BY_MESSAGE), bounded(reported.stream()).stream())
            .toList());
  }

  static List<Long> bounded(Stream<Long> objects) {
    List<Long> some = objects.distinct().limit(MOST_OBJECTS + 1).toList();
    return some.size() > MOST_OBJECTS ? List.of(ANY_OBJECT) : some;
  }

  boolean contains(long object) {
    return overlaps(of(object, List.of()));
  }

  boolean overlaps(Footprint other) {
    return objects.contains(ANY_OBJECT)
        || other.objects.contains(ANY_OBJECT)
        || objects.stream().anyMatch(one -> other.objects.stream().anyMatch(it -> clash(one, it)));
  }

  private static boolean clash(long one, long other) {
    return isSame(one, other) && (one & other & BY_MESSAGE) == 0;
  }

  private static boolean isSame(long one, long other) {
    return (one | BY_MESSAGE) == (other | BY_MESSAGE);
  }
}
