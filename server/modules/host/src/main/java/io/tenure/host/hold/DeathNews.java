package io.tenure.host.hold;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.wire.Address;
import io.tenure.wire.Deaths;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Receiver;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Hears of hosts' deaths, and passes them on while they matter. So a host that was cut off, or that
 * starts later, learns of a hold too.
 */
public final class DeathNews implements Receiver {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int TOLD_EACH_TIME = 4;
  private static final int TOLD_BY_THE_DYING = 32;

  private final Context context;
  private final Holds holds;
  private final Runnable afterNews;

  public DeathNews(Context context, Holds holds, Runnable afterNews) {
    this.context = context;
    this.holds = holds;
    this.afterNews = afterNews;
    context.loop().every(INTERVAL, this::passOn);
  }

  /** Whom a dying host's crash reporter tells. Those that may take over its objects come first. */
  public static List<Address> firstToHear(Layout layout, String dying) {
    Set<String> heirs =
        layout.groups(Group.Kind.SHARD).stream()
            .map(Group::getHostsList)
            .filter(hosts -> hosts.contains(dying))
            .flatMap(List::stream)
            .collect(toSet());
    return hostsBeside(layout, dying)
        .sorted(Comparator.comparing(host -> !heirs.contains(host.node())))
        .limit(TOLD_BY_THE_DYING)
        .toList();
  }

  private static Stream<Address> hostsBeside(Layout layout, String self) {
    return layout.map().getNodesList().stream()
        .filter(node -> node.getRolesList().contains(Role.HOST))
        .map(NodeInfo::getId)
        .filter(id -> !id.equals(self))
        .map(Address::deathNews);
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof Deaths deaths && holds.learn(deaths, context.nanoTime())) {
      passOn();
      afterNews.run();
    }
  }

  private void passOn() {
    if (holds.areTopical(context.nanoTime())) {
      List<Address> others =
          hostsBeside(context.layout(), context.self().getId())
              .collect(toCollection(ArrayList::new));
      Collections.shuffle(others, context.random());
      Deaths deaths = holds.deaths(context.nanoTime());
      others.stream().limit(TOLD_EACH_TIME).forEach(to -> context.outbox().send(to, deaths));
    }
  }
}
