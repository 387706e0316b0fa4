package io.tenure.simulation;

import io.tenure.edge.Event;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import io.tenure.edge.rooms.RoomMember;
import io.tenure.loop.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** A subscriber that writes down all that it is sent. */
final class SimSocket implements Subscriber {
  final String object;
  final SimNode edge;
  final Loop process;
  final OptionalLong after;
  final long startStep;
  final List<Long> marks = new ArrayList<>();
  final List<Attempt> calls = new ArrayList<>();

  RoomMember seat;
  long hello = -1;
  boolean left;
  boolean wasStranded;
  boolean ready = true;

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

  @Override
  public void joined(long number) {
    hello = number;
  }

  @Override
  public void refused(Result why) {}

  @Override
  public void event(Event event) {
    if (hello < 0 || event.number != hello + marks.size() + 1) {
      throw new AssertionError(
          "events: %s sent %d after %d".formatted(object, event.number, hello + marks.size()));
    }
    marks.add(Long.valueOf(event.json.toStringUtf8()));
  }

  @Override
  public void reset(long number) {
    throw new AssertionError("events: a reset, though every event of " + object + " is kept");
  }

  /** It stays all the same, and so is still owed every event once the network is mended. */
  @Override
  public void stranded() {
    wasStranded = true;
  }

  @Override
  public boolean isReady() {
    return ready;
  }
}
