package io.tenure.host;

import io.micrometer.core.instrument.Gauge;
import io.tenure.cluster.Context;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Outbox;
import io.tenure.wire.Reply;

/** Bounds the calls that a host holds at once, from their arrival until their reply. */
final class Admission {
  private static final int MAX_CALLS = 200_000;
  private static final long MAX_BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8);

  private final Outbox outbox;
  private int calls;
  private long bytes;

  Admission(Context context) {
    this.outbox = context.outbox();
    Gauge.builder("tenure.host.calls.held", () -> calls).register(context.meters());
  }

  boolean admit(Call call) {
    if (calls >= MAX_CALLS || bytes >= MAX_BYTES) {
      return false;
    }
    calls++;
    bytes += call.getArguments().size();
    return true;
  }

  void finish(Address edge, Call call, Reply.Builder reply) {
    calls--;
    bytes -= call.getArguments().size();
    outbox.send(edge, reply.setId(call.getId()).build());
  }
}
