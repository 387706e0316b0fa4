package io.tenure.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.flow.Limiter;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Spares a site the round trip that a wrong guess would cost it. A site seldom has a hint, so it
 * guesses that an object lives in its nearest region. If the host there names another home, it has
 * not run the call, and the gateway sends the same attempt on.
 *
 * <p>A call that is not kept here is merely turned back to its site.
 */
final class WrongGuesses {
  private static final long MOST_BYTES = 4 << 20;
  private static final int OVERHEAD_BYTES = 128;

  record Correction(String host, Call call) {}

  private record Attempt(Address lane, long id) {}

  private record Guess(String host, Call call, long sinceNanos) {}

  private final Context context;
  private final Counter passedOn;

  /** The oldest goes first. */
  private final SequencedMap<Attempt, Guess> open = new LinkedHashMap<>();

  private long bytes;

  WrongGuesses(Context context) {
    this.context = context;
    this.passedOn = context.meters().counter("tenure.gateway.guesses.passed.on");
  }

  /** A join is left out, since its subscription has to take the way that its site has chosen. */
  void remember(Address lane, String host, Call call) {
    if (call.body().hasMethod() && call.recordBytes() <= Limiter.SMALL_BYTES) {
      bytes += bytesOf(call);
      var guess = new Guess(host, call, context.loop().passNanos());
      forget(open.put(new Attempt(lane, call.getId()), guess));
      while (bytes > MOST_BYTES) {
        forget(open.pollFirstEntry().getValue());
      }
    }
  }

  /** Returns null unless the call should go on to another host. */
  Correction answered(Address lane, String host, Reply reply) {
    Guess guess = open.isEmpty() ? null : open.remove(new Attempt(lane, reply.getId()));
    forget(guess);
    Layout layout = context.layout();
    if (guess == null
        || !guess.host().equals(host)
        || reply.getStatus() != Status.NOT_HERE
        || reply.getHome() == guess.call().getShard()
        || !layout.isShard(reply.getHome())) {
      return null;
    }
    long leftMillis =
        guess.call().getTimeLeftMillis()
            - NANOSECONDS.toMillis(context.nanoTime() - guess.sinceNanos());
    Optional<String> owner = layout.crew(reply.getHome()).ownerOf(guess.call().getObject());
    if (leftMillis <= 0 || owner.isEmpty()) {
      return null;
    }
    passedOn.increment();
    Call.Builder call = guess.call().toBuilder().setShard(reply.getHome()).setGuessed(false);
    return new Correction(owner.get(), call.setTimeLeftMillis((int) leftMillis).build());
  }

  private void forget(Guess guess) {
    if (guess != null) {
      bytes -= bytesOf(guess.call());
    }
  }

  private static long bytesOf(Call call) {
    return (long) OVERHEAD_BYTES + call.heapBytes() + call.recordBytes();
  }
}
