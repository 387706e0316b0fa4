package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.Connection;
import io.tenure.api.DurableObject;
import io.tenure.wire.Call;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.Methods;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The answer to a reader's {@code onConnect} is lost, and the edge asks again. */
class ReadersAdmissionTest {
  /** Tells its porter of every socket, and stores nothing for that. */
  public static final class Foyer extends DurableObject {
    private final Cell<String> porter = cell("porter", "");

    @Override
    protected void onConnect(Connection connection) {
      if (!porter.get().isEmpty()) {
        sendTo(porter.get(), "somebody came in");
      }
    }

    public void appoint(String socket) {
      porter.set(socket);
    }
  }

  private static final String FOYER = "foyer/x";

  private final Workbench bench = new Workbench(1, Foyer.class);
  private final SimNetwork network = bench.cluster.network;

  @Test
  void hookHasOnlySentToASocket_itDoesNotRunAgain() {
    var porter = new Guest(bench.cluster, bench.cluster.edges.getFirst(), FOYER, "");
    bench.world.runFor(3000);
    String owner = bench.await(FOYER, "appoint", Map.of("socket", porter.seat.id()), "").owner();
    SimNode edge = bench.cluster.edges.getLast();
    loseAnswersToConnect();

    CallerInfo reader = CallerInfo.newBuilder().setSubject("ann").setReadOnly(true).build();
    var guest = new Guest(bench.cluster, edge, FOYER, "", reader);
    bench.world.runFor(1500);
    assertThat(guest.isAdmitted).isFalse();
    network.loses = _ -> false;
    network.reset(edge, network.nodes.get(owner));
    bench.world.runFor(10_000);

    assertThat(guest.isAdmitted).isTrue();
    assertThat(porter.messages).containsExactly("somebody came in");
  }

  private void loseAnswersToConnect() {
    Set<Long> ids = new HashSet<>();
    network.loses =
        message -> {
          if (message instanceof Call call && call.getMethod().equals(Methods.CONNECT)) {
            ids.add(call.getId());
          }
          return message instanceof Reply reply
              && reply.getStatus() == Status.OK
              && ids.contains(reply.getId());
        };
  }
}
