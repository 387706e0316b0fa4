package io.tenure.host.usage;

import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Invitation;
import java.time.Duration;

/** Tells an edge when an object would be better off in its region. That edge decides the rest. */
public final class Invitations {
  private static final long WINDOW_NANOS =
      Duration.ofSeconds(RemoteCallers.WINDOW_SECONDS).toNanos();

  /** Between regions that are nearer than this, a move would gain too little. */
  private static final int LEAST_ROUND_TRIP_MILLIS = 10;

  private final Context context;
  private final RemoteCallers callers = new RemoteCallers();
  private long windowStartNanos;

  public Invitations(Context context) {
    this.context = context;
    this.windowStartNanos = context.nanoTime();
  }

  /** Takes the calls that {@link HotObjects} samples. A host that is standing in counts none. */
  public void count(Address caller, Call call) {
    Layout layout = context.layout();
    String here = context.self().getRegion();
    String there = layout.regionServing(layout.regionOf(caller.node()));
    // Only an edge can move an object, so other objects' calls never draw it anywhere.
    if (there.equals(here) || call.hasOrigin()) {
      callers.countAtHome(call.getObject());
    } else if (layout.homeRegionOf(call.getShard()).equals(here)) {
      int seconds = callers.countFrom(there, call.getObject());
      if (seconds > 0 && layout.roundTripMillis(here, there) >= LEAST_ROUND_TRIP_MILLIS) {
        Invitation.Builder invitation =
            Invitation.newBuilder().setObject(call.getObject()).setShard(call.getShard());
        context.outbox().send(caller, invitation.setSeconds(seconds).build());
      }
    }
  }

  public void tick() {
    if (context.nanoTime() - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = context.nanoTime();
      Layout layout = context.layout();
      if (!layout.map().getAreCallersDisplaced()) {
        callers.endWindow();
      } else {
        callers.clear();
      }
    }
  }
}
