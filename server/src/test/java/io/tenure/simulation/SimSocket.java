package io.tenure.simulation;

import io.tenure.edge.Event;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import io.tenure.edge.View;
import io.tenure.edge.rooms.RoomMember;
import io.tenure.loop.Loop;
import io.tenure.wire.CallerInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** A subscriber that writes down all that it is sent. */
final class SimSocket implements Subscriber {
  /** No object gets so far. */
  static final long FAR_AHEAD = 1_000_000;

  final String object;
  final SimNode edge;
  final Loop process;
  final OptionalLong after;
  final long startStep;

  /** By the number of the event. */
  final Map<Long, Long> marks = new TreeMap<>();

  /** The number in each reset that skipped events. */
  final List<Long> skips = new ArrayList<>();

  final List<Attempt> calls = new ArrayList<>();

  RoomMember seat;
  long hello = -1;

  /** Where its events began: at the hello, unless it was ahead of its object and was put back. */
  long start = -1;

  /** The number of the last event that it was sent, or was told to do without. */
  long position = -1;

  boolean wasRefused;
  boolean left;
  boolean wasStranded;
  boolean ready = true;
  boolean wantsViews;

  /** How many its latest view counted. */
  int viewers;

  CallerInfo caller = CallerInfo.getDefaultInstance();

  SimSocket(String object, SimNode edge, OptionalLong after, long startStep) {
    this.object = object;
    this.edge = edge;
    this.process = edge.loop();
    this.after = after;
    this.startStep = startStep;
  }

  boolean isOpen() {
    return hello >= 0 && !left && process.equals(edge.loop());
  }

  boolean wasAhead() {
    return start < hello;
  }

  @Override
  public void joined(long number) {
    if (hello >= 0 || number != after.orElse(number)) {
      throw new AssertionError("events: a hello with %d, after %s".formatted(number, after));
    }
    hello = number;
    start = number;
    position = number;
  }

  @Override
  public void refused(Result why) {
    wasRefused = true;
  }

  @Override
  public void event(Event event) {
    if (hello < 0 || event.number != position + 1) {
      throw new AssertionError(
          "events: %s sent %d after %d".formatted(object, event.number, position));
    }
    marks.put(++position, Long.valueOf(event.json.toStringUtf8()));
  }

  @Override
  public void reset(long number) {
    if (number > position) {
      skips.add(number);
    } else if (after.orElse(0) == FAR_AHEAD && position == FAR_AHEAD) {
      start = number;
    } else {
      throw new AssertionError(
          "events: %s went back from %d to %d".formatted(object, position, number));
    }
    position = number;
  }

  /** It stays all the same, and so is still owed every event once the network is mended. */
  @Override
  public void stranded() {
    wasStranded = true;
  }

  @Override
  public boolean wantsViews() {
    return wantsViews;
  }

  @Override
  public void view(View view) {
    viewers = view.count;
  }

  @Override
  public CallerInfo caller() {
    return caller;
  }

  @Override
  public boolean isReady() {
    return ready;
  }
}
