package io.tenure.simulation;

import io.tenure.cluster.Layout;
import io.tenure.edge.Lane;
import io.tenure.edge.ObjectLister;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Leader;
import io.tenure.wire.Question;

/** The simulation has no coordinators, so a store stands in for them and confirms the map. */
final class Listings {
  private Listings() {}

  static ObjectLister at(SimCluster cluster, SimNode edge) {
    SimNode standIn = cluster.stores.getLast();
    Address address = Address.replica(standIn.id(), Layout.MAP_GROUP);
    standIn.mailboxes.put(
        address.mailbox(),
        (from, message) -> {
          if (message instanceof Question question && question.hasConfirmMap()) {
            Answer.Builder answer = Answer.newBuilder().setId(question.getId());
            answer.setMapVersion(cluster.layout.map().getVersion());
            cluster.network.outbox(address).send(from, answer.build());
          }
        });
    Lane lane = cluster.laneOf(edge);
    lane.receive(
        address, Leader.newBuilder().setGroup(Layout.MAP_GROUP).setNode(standIn.id()).build());
    return lane.lister();
  }
}
