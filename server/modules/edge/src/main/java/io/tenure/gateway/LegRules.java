package io.tenure.gateway;

import com.google.protobuf.Message;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Carried;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.Events;
import io.tenure.wire.Invitation;
import io.tenure.wire.Pace;
import io.tenure.wire.PassedOn;
import io.tenure.wire.Ping;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.PresenceView;
import io.tenure.wire.Reply;
import io.tenure.wire.Suspended;
import io.tenure.wire.Unsubscribe;
import io.tenure.wire.WayLost;

/**
 * What may travel on each leg. Through a gateway, a site and a host can say to each other only what
 * {@code MessageRules} lets an edge and a host say directly, and they can reach nobody else.
 */
final class LegRules {
  private LegRules() {}

  static boolean permit(Carried.Leg leg, Address otherEnd, Message message) {
    return switch (leg) {
      case FROM_SITE -> otherEnd.isHost() && isAnEdges(message);
      case TO_HOST -> otherEnd.isEdgeLane() && (isAnEdges(message) || message instanceof WayLost);
      case FROM_HOST -> otherEnd.isEdgeLane() && isAHosts(message);
      case TO_SITE -> otherEnd.isHost() && (isAHosts(message) || message instanceof PassedOn);
      case LEG_UNKNOWN, UNRECOGNIZED -> false;
    };
  }

  private static boolean isAnEdges(Message message) {
    return switch (message) {
      case Call call -> !call.hasOrigin();
      case Unsubscribe _, Ping _, ClaimAhead _, Pace _, PresenceReport _ -> true;
      default -> false;
    };
  }

  private static boolean isAHosts(Message message) {
    return switch (message) {
      case Reply _, Events _, Unsubscribe _, Ping _ -> true;
      case PresenceView _, Suspended _, Invitation _, WayLost _ -> true;
      default -> false;
    };
  }
}
