package io.tenure.host.turn;

import io.tenure.flow.BackgroundWindow;
import io.tenure.loop.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Limits the rounds of messages that all of a loop's objects have open at one receiver. The other
 * senders wait in line and send nothing, so a receiver's load does not grow with their number.
 *
 * <p>A sender whose last round got nothing through waits in a second line, which is served slowly
 * for as long as that goes on. So messages that the receiver puts off hold up no others.
 */
public final class ReceiverLines {
  /** A place among the retries stays empty for so long after a round that was in vain. */
  private static final long REST_NANOS = Duration.ofSeconds(1).toNanos();

  private record Key(String receiver, boolean isRetry) {}

  private final Loop loop;
  private final Map<Key, Line> lines = new HashMap<>();

  ReceiverLines(Loop loop) {
    this.loop = loop;
  }

  /** The place must be {@linkplain Place#ask asked for} at once. */
  public Place placeFor(String receiver, boolean isRetry, Runnable round) {
    return new Place(lines.computeIfAbsent(new Key(receiver, isRetry), Line::new), round);
  }

  /** One round, from its wait to its end. */
  public final class Place {
    private final Line line;
    private final Runnable round;
    private boolean hasLeft;

    private Place(Line line, Runnable round) {
      this.line = line;
      this.round = round;
    }

    /** Runs the round at once, or when its turn has come. */
    public void ask() {
      if (line.waiting == null && line.open < BackgroundWindow.LEAST) {
        line.open++;
        round.run();
      } else {
        line.add(this);
      }
    }

    /** How many wait in its line, or 0 if it does not wait itself. */
    public int crowd() {
      return line.waiting != null && line.waiting.contains(this) ? line.waiting.size() : 0;
    }

    /** The receiver has dealt with at least one of the round's messages. */
    public void served(long tookNanos) {
      if (line.window != null) {
        line.window.ended(tookNanos);
      }
      leave();
    }

    public void endedInVain() {
      if (line.key.isRetry) {
        line.window = null;
        loop.after(REST_NANOS, this::leave);
      } else {
        leave();
      }
    }

    /** Only the first call has any effect. */
    public void leave() {
      if (!hasLeft) {
        hasLeft = true;
        line.remove(this);
      }
    }

    private void begin() {
      if (!hasLeft) {
        round.run();
      }
    }
  }

  private final class Line {
    final Key key;
    int open;

    /** Most receivers never need these two. */
    SequencedSet<Place> waiting;

    BackgroundWindow window;

    Line(Key key) {
      this.key = key;
    }

    void add(Place place) {
      waiting = waiting != null ? waiting : new LinkedHashSet<>();
      waiting.add(place);
      serve();
    }

    void remove(Place place) {
      if (waiting == null || !waiting.remove(place)) {
        open--;
      }
      serve();
      if (open == 0) {
        lines.remove(key);
      }
    }

    private void serve() {
      while (waiting != null && !waiting.isEmpty()) {
        window = window != null ? window : new BackgroundWindow();
        if (!window.hasRoomBeside(open)) {
          return;
        }
        open++;
        loop.execute(waiting.removeFirst()::begin);
      }
    }
  }
}
