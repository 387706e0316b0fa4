package io.tenure.bench.report;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The run second by second, from the start of its warm-up. */
public final class Timeline {
  private static final class Second {
    final Waits waits = new Waits(2);
    final Waits warmWrites = new Waits(2);
    long goodput;
    long queued;
    double lateMillis;

    void late(double millis) {
      lateMillis = Math.max(lateMillis, millis);
    }
  }

  /** The warm writes' p99 above the floor in some seconds, and the generator's worst lateness. */
  public record Window(int firstSecond, double p99Millis, double lateMillis) {}

  private final List<Second> seconds = new ArrayList<>();

  /** Each second keeps the generator's worst lateness, so that a spike can be laid at its door. */
  public void sent(long dueNanos, long lateNanos) {
    at(dueNanos).late(lateNanos / 1e6);
  }

  /** The wait belongs to the second in which it began, the goodput to the one in which it ended. */
  public void answered(long dueNanos, long answeredNanos) {
    at(dueNanos).waits.record(answeredNanos - dueNanos);
    at(answeredNanos).goodput++;
  }

  /** A request begins to wait for a connection. */
  public void queued(long nowNanos) {
    at(nowNanos).queued++;
  }

  public void failed(long dueNanos) {
    at(dueNanos).waits.fail();
  }

  /** The waits above the floor of the warm writes that began in this second. */
  public Waits warmWritesAt(long dueNanos) {
    return at(dueNanos).warmWrites;
  }

  /** The seconds that follow have only the last answers. */
  public int secondsOfSending() {
    int count = seconds.size();
    while (count > 0 && second(count - 1).waits.count() == 0) {
      count--;
    }
    return count;
  }

  public long goodput(int second) {
    return second(second).goodput;
  }

  public Waits warmWrites(int second) {
    return second(second).warmWrites;
  }

  /**
   * Of all windows of this length from one second up to another, the one with the highest p99. If
   * those seconds are fewer, the window is all of them.
   */
  Window worst(int from, int to, int length) {
    Window worst = window(from, Math.min(from + length, to));
    for (int first = from + 1; first + length <= to; first++) {
      Window window = window(first, first + length);
      worst = window.p99Millis > worst.p99Millis ? window : worst;
    }
    return worst;
  }

  private Window window(int from, int to) {
    Waits waits = new Waits(2);
    double lateMillis = 0;
    for (int index = from; index < to; index++) {
      waits.add(second(index).warmWrites);
      lateMillis = Math.max(lateMillis, second(index).lateMillis);
    }
    return new Window(from, waits.percentileMillis(99), lateMillis);
  }

  private Second at(long elapsedNanos) {
    return second((int) (elapsedNanos / 1_000_000_000));
  }

  private Second second(int index) {
    while (seconds.size() <= index) {
      seconds.add(new Second());
    }
    return seconds.get(index);
  }

  void add(Timeline other) {
    for (int i = 0; i < other.seconds.size(); i++) {
      second(i).waits.add(other.seconds.get(i).waits);
      second(i).warmWrites.add(other.seconds.get(i).warmWrites);
      second(i).goodput += other.seconds.get(i).goodput;
      second(i).queued += other.seconds.get(i).queued;
      second(i).late(other.seconds.get(i).lateMillis);
    }
  }

  void add(JsonNode written) {
    for (int i = 0; i < written.size(); i++) {
      second(i).waits.add(written.get(i));
      second(i).warmWrites.add(written.get(i).required("warmWriteExcess"));
      second(i).goodput += written.get(i).required("goodput").longValue();
      second(i).queued += written.get(i).path("queued").asLong(0);
      second(i).late(written.get(i).required("lateMillis").doubleValue());
    }
  }

  void write(ArrayNode json) {
    for (int i = 0; i < seconds.size(); i++) {
      ObjectNode second = json.addObject().put("second", i).put("goodput", second(i).goodput);
      second.put("lateMillis", second(i).lateMillis).put("queued", second(i).queued);
      second(i).waits.write(second);
      second(i).warmWrites.write(second.putObject("warmWriteExcess"));
    }
  }
}
