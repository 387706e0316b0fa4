package io.tenure.simulation;

import com.google.protobuf.ByteString;
import io.tenure.edge.Event;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import io.tenure.edge.View;
import io.tenure.edge.rooms.RoomMember;
import io.tenure.loop.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** A subscriber that may take part in presence, and keeps the views that it is sent. */
final class Visitor implements Subscriber {
  final List<View> views = new ArrayList<>();
  ByteString data = ByteString.copyFromUtf8("null");

  private final SimNode edge;
  private final Loop process;
  private final boolean wantsViews;
  private RoomMember seat;
  private boolean seated;
  private boolean ready = true;

  Visitor(SimCluster cluster, SimNode edge, String object, boolean wantsViews) {
    this.edge = edge;
    this.process = edge.loop();
    this.wantsViews = wantsViews;
    Lane lane = cluster.laneOf(edge);
    process.execute(() -> seat = lane.join(object, "a", OptionalLong.empty(), this));
  }

  String id() {
    return seat.id();
  }

  boolean isHere() {
    return seated && process.equals(edge.loop());
  }

  void present(String json) {
    ByteString sent = ByteString.copyFromUtf8(json);
    data = sent;
    process.execute(() -> seat.present(sent));
  }

  void setReady(boolean ready) {
    this.ready = ready;
    process.execute(seat::resume);
  }

  void leave() {
    seated = false;
    process.execute(seat::leave);
  }

  @Override
  public void joined(long number) {
    seated = true;
  }

  @Override
  public void view(View view) {
    if (!wantsViews || !ready) {
      throw new AssertionError("a view for a socket that did not ask, or is not keeping up");
    }
    views.add(view);
  }

  @Override
  public boolean wantsViews() {
    return wantsViews;
  }

  @Override
  public void stranded() {}

  @Override
  public boolean isReady() {
    return ready;
  }

  @Override
  public void refused(Result why) {}

  @Override
  public void event(Event event) {}

  @Override
  public void reset(long number) {}
}
