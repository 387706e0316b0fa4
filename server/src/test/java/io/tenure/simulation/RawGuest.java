package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.edge.Event;
import io.tenure.edge.RawSubscriber;
import io.tenure.edge.Result;
import io.tenure.edge.rooms.RoomMember;
import io.tenure.loop.Loop;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.RawCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** A raw socket on a {@link Switchboard}. */
final class RawGuest implements RawSubscriber {
  final List<String> sent = new ArrayList<>();
  final List<String> received = new ArrayList<>();
  final RoomMember seat;
  boolean isAdmitted;

  /** Null until it has closed. */
  RawCalls.Closing closing;

  CallerInfo caller = CallerInfo.getDefaultInstance();

  private final SimNode edge;
  private final Loop process;

  RawGuest(SimCluster cluster, SimNode edge, String object) {
    this.edge = edge;
    this.process = edge.loop();
    this.seat = cluster.laneOf(edge).join(object, "a", OptionalLong.empty(), this);
  }

  boolean isOpen() {
    return isAdmitted && closing == null && edge.isRunning() && process.equals(edge.loop());
  }

  void send(String text) {
    sent.add(text);
    seat.sendRaw(/* isText= */ true, ByteString.copyFromUtf8(text));
  }

  /** The first word of each message. */
  List<String> words() {
    return received.stream().map(it -> it.split(" ", 2)[0]).toList();
  }

  @Override
  public CallerInfo caller() {
    return caller;
  }

  @Override
  public void deliver(boolean isText, ByteString message) {
    assertThat(isAdmitted).isTrue();
    if (closing == null) {
      received.add(message.toStringUtf8());
    }
  }

  @Override
  public void close(RawCalls.Closing why) {
    if (closing == null) {
      closing = why;
      process.execute(seat::leave);
    }
  }

  @Override
  public RawCalls.Closing closing() {
    return closing;
  }

  @Override
  public void joined(long number) {
    isAdmitted = true;
  }

  @Override
  public void refused(Result why) {
    closing = new RawCalls.Closing(RawCalls.LOST, why.explanation().detail());
  }

  @Override
  public void stranded() {
    close(new RawCalls.Closing(RawCalls.TRY_LATER, ""));
  }

  @Override
  public void useSubprotocol(String name) {}

  @Override
  public void messageEnded() {}

  @Override
  public void event(Event event) {}

  @Override
  public void reset(long number) {}

  @Override
  public boolean isReady() {
    return true;
  }
}
