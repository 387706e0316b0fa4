package io.tenure.cluster;

import io.tenure.wire.Address;
import io.tenure.wire.FoundingOrder;
import io.tenure.wire.InitOutcome;
import io.tenure.wire.MapOffered;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One request of an operator to found a cluster. Nothing else founds one, because seeds that have
 * lost their disks look exactly like the seeds of a new cluster.
 *
 * <p>The node that got the request asks every seed what it knows. If all answer and none knows of a
 * cluster, it orders the three coordinators among them to start the map's group. Each of those then
 * proposes a first map with an id of its own, and Raft takes one. So any number of requests found
 * one cluster, and a request that was cut short is completed by the next.
 *
 * <p>An order names the process that answered, and is never stored. It therefore cannot act on a
 * node that has since restarted. {@code testing/models/founding.pml} checks these rules.
 */
final class Founding {
  private static final int REGIONS_NEEDED = 3;
  private static final long ANSWER_NANOS = Duration.ofSeconds(2).toNanos();

  private final Context context;
  private final Member.Owner owner;
  private final boolean isForRestore;
  private final Consumer<InitOutcome> asker;
  private final long startedNanos;
  private final Map<String, MapOffered> answers = new TreeMap<>();

  Founding(Context context, Member.Owner owner, boolean isForRestore, Consumer<InitOutcome> asker) {
    this.context = context;
    this.owner = owner;
    this.isForRestore = isForRestore;
    this.asker = asker;
    this.startedNanos = context.nanoTime();
  }

  /** The coordinators among those who gave these answers, in the same order. */
  static List<NodeInfo> foundersAmong(Collection<MapOffered> answers) {
    return answers.stream()
        .map(MapOffered::getNode)
        .filter(seed -> seed.getRolesList().contains(Role.COORDINATOR))
        .toList();
  }

  static boolean areOneInEachRegion(List<NodeInfo> founders) {
    return founders.size() == REGIONS_NEEDED && regionsOf(founders).size() == REGIONS_NEEDED;
  }

  void heard(String seed, MapOffered answer) {
    answers.put(seed, answer);
  }

  void askSilentSeeds() {
    unheardSeeds()
        .forEach(
            id ->
                context.outbox().send(Address.member(id), IdSecrets.requestOf(context.self(), 0)));
  }

  /** Tells the asker the outcome if there is one by now, and returns whether it did. */
  boolean conclude() {
    Optional<InitOutcome> outcome = outcome();
    outcome.ifPresent(asker);
    return outcome.isPresent();
  }

  private Optional<InitOutcome> outcome() {
    if (context.layout().map().getVersion() > 0) {
      return Optional.of(new InitOutcome.Exists(context.layout().map().getCluster()));
    }
    Optional<String> objection = objection();
    if (objection.isPresent()) {
      return objection.map(InitOutcome.Refused::new);
    }
    // In this order, a seed that is met meanwhile is in one of the two lists.
    List<String> unmet = owner.seedsUnmet();
    List<String> silent = Stream.concat(unmet.stream(), unheardSeeds()).toList();
    if (silent.isEmpty()) {
      return Optional.of(order(foundersAmong(answers.values())));
    }
    return context.nanoTime() - startedNanos < ANSWER_NANOS
        ? Optional.empty()
        : Optional.of(
            new InitOutcome.Unanswered(
                "every seed must say that it knows no cluster, and these are silent: "
                    + String.join(", ", silent)));
  }

  private Optional<String> objection() {
    if (!owner.knownCluster().isEmpty()) {
      return Optional.of(belongs(context.self().getId(), owner.knownCluster()));
    }
    return answers.entrySet().stream()
        .flatMap(answer -> objectionOf(answer.getKey(), answer.getValue()).stream())
        .findFirst();
  }

  private Optional<String> objectionOf(String seed, MapOffered answer) {
    String cluster =
        answer.hasNode() ? answer.getSeed().getCluster() : answer.getMap().getCluster();
    if (!cluster.isEmpty()) {
      return Optional.of(belongs(seed, cluster));
    }
    // Whoever restores a backup has said that the old cluster is lost, whatever is left of it.
    if (answer.getSeed().hasCaller() && !isForRestore) {
      NodeInfo caller = answer.getSeed().getCaller();
      return Optional.of(
          ("%s at %s is of an existing cluster, and has called %s. For a new cluster, stop the"
                  + " nodes of the old one, and then restart the seeds")
              .formatted(caller.getId(), caller.getAddress(), seed));
    }
    return Optional.empty();
  }

  private static String belongs(String node, String cluster) {
    return ("%s belongs to the cluster %s already. The nodes of a new cluster start with empty data"
            + " folders, and without --cluster-id")
        .formatted(node, cluster);
  }

  private InitOutcome order(List<NodeInfo> founders) {
    if (!areOneInEachRegion(founders)) {
      return new InitOutcome.Refused(
          "a cluster needs three regions, with one coordinator in each among the seeds; these seeds"
              + " have %d in the regions %s".formatted(founders.size(), regionsOf(founders)));
    }
    List<String> ids = founders.stream().map(NodeInfo::getId).toList();
    Optional<InitOutcome> obstacle =
        ids.stream().flatMap(id -> obstacleAt(id, ids).stream()).findFirst();
    if (obstacle.isPresent()) {
      return obstacle.get();
    }
    for (String id : ids) {
      FoundingOrder.Builder order =
          FoundingOrder.newBuilder()
              .addAllFounders(founders)
              .setProcess(answers.get(id).getSeed().getProcess());
      context.outbox().send(Address.member(id), MapOffered.newBuilder().setOrder(order).build());
    }
    return new InitOutcome.Ordered();
  }

  private Optional<InitOutcome> obstacleAt(String founder, List<String> founders) {
    MapOffered answer = answers.get(founder);
    List<String> itsSeeds = answer.getSeed().getSeedsList();
    boolean isRestoreMeant =
        isForRestore || founders.stream().anyMatch(id -> answers.get(id).getAwaitsRestore());
    String why;
    if (!answer.hasSeed()) {
      why = "runs an earlier release. Upgrade it first";
    } else if (isRestoreMeant && !answer.getAwaitsRestore()) {
      why = "was started without --await-restore. For a restore, all three coordinators need it";
    } else if (itsSeeds.isEmpty()) {
      return Optional.of(new InitOutcome.Unanswered(founder + " has not reached all its seeds"));
    } else if (!itsSeeds.containsAll(founders) || !answers.keySet().containsAll(itsSeeds)) {
      why =
          "has the seeds %s, but %s has %s. Give them the same --seeds"
              .formatted(itsSeeds, context.self().getId(), answers.keySet());
    } else {
      return Optional.empty();
    }
    return Optional.of(new InitOutcome.Refused(founder + " " + why));
  }

  private Stream<String> unheardSeeds() {
    return owner.seedsMet().stream().map(NodeInfo::getId).filter(id -> !answers.containsKey(id));
  }

  private static List<String> regionsOf(List<NodeInfo> nodes) {
    return nodes.stream().map(NodeInfo::getRegion).distinct().sorted().toList();
  }
}
