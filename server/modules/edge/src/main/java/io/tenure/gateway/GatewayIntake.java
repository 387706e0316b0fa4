package io.tenure.gateway;

import com.google.protobuf.Message;
import io.tenure.cluster.Layout;
import io.tenure.wire.Address;
import io.tenure.wire.Carried;
import io.tenure.wire.Outbox;
import io.tenure.wire.Receiver;
import io.tenure.wire.WayLost;
import java.util.function.Supplier;

/**
 * Hands a host what gateways have carried to it, as if the sites had sent it themselves. Only an
 * edge in a region is believed, and only when it speaks for a site. Any thread may call this, if
 * any may use the outbox.
 */
public record GatewayIntake(Supplier<Layout> layouts, Receiver host, Outbox outbox)
    implements Receiver {
  @Override
  public void receive(Address from, Message message) {
    if (!(message instanceof Carried carried) || carried.getLeg() != Carried.Leg.TO_HOST) {
      return;
    }
    Layout layout = layouts.get();
    boolean isFromGateway = layout.isEdgeInRegion(from.node());
    var _ =
        Items.open(
            carried,
            from.node(),
            (site, messages) -> {
              if (isFromGateway && layout.isAtSite(site.node())) {
                host.receiveAll(site, messages);
              } else if (!(messages.getFirst() instanceof WayLost)) {
                // This node's map may be behind, and the site must not wait for answers.
                var refusal = new Items();
                refusal.add(site, WayLost.getDefaultInstance());
                outbox.send(Address.gateway(from.node()), refusal.toCarried(Carried.Leg.FROM_HOST));
              }
            });
  }
}
