package io.tenure.store.shard.purges;

import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.store.shard.leading.ProposalBatcher;
import io.tenure.store.shard.moves.Moves;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Command;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.Jurisdiction.Stage;
import io.tenure.wire.Operations.Step;
import io.tenure.wire.PurgeCommand;
import io.tenure.wire.PurgeReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** A shard leader's part in the jurisdictions and the purges that the map orders. */
public final class Purging {
  public final LeftBehind leftBehind;
  private final Machine.Parts parts;
  private final Leadership leadership;
  private final ProposalBatcher batcher;
  private final Moves moves;

  /** By jurisdiction. */
  private final Map<String, Gathering> gatherings = new TreeMap<>();

  /** Null unless this replica leads, and has yet to end the map's round. */
  private PurgeRound round;

  public LongSupplier archivedRound = () -> Long.MAX_VALUE;
  private long commands;
  private volatile PurgeReport report = PurgeReport.getDefaultInstance();

  public Purging(
      Machine.Parts parts,
      Leadership leadership,
      ProposalBatcher batcher,
      Moves moves,
      BooleanSupplier isHeldForBackup) {
    this.parts = parts;
    this.leadership = leadership;
    this.batcher = batcher;
    this.moves = moves;
    this.leftBehind = new LeftBehind(leadership, batcher, moves, isHeldForBackup);
  }

  /** Any thread may ask. */
  public PurgeReport report() {
    return report;
  }

  /**
   * Whether an heir has begun a stranger here, by a look that some earlier map allowed, and too
   * late for it to be found and moved. Such a batch must stay out of the log.
   */
  public boolean bars(List<Step> steps) {
    if (moves.border.exists()) {
      for (Step step : steps) {
        if (step.other().getClaim().getInheritedEpoch() != 0
            && moves.border.barsClaim(step.object())) {
          followMap();
          if (gatherings.values().stream().noneMatch(it -> it.wouldStillFind(step.object()))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Only the leader calls this. */
  public void tick() {
    ClusterMap map = moves.groups.map();
    if (map.getJurisdictionsCount() == 0 && map.getPurgeRound() == 0) {
      return;
    }
    followMap();
    gatherings.values().forEach(Gathering::advance);
    long ended = moves.ledger.purges.state().getRound();
    if (round != null && (round.round <= ended || round.round != map.getPurgeRound())) {
      stopRound();
    }
    if (round == null && ended < map.getPurgeRound()) {
      beginRoundIfGathered(map);
    }
    if (round != null) {
      round.advance();
    }
    long logged = moves.ledger.purges.state().getArchivedRound();
    long archived = logged < ended ? Math.min(ended, archivedRound.getAsLong()) : logged;
    if (archived > logged) {
      batcher.add(
          Command.newBuilder().setPurge(PurgeCommand.newBuilder().setArchivedRound(archived)));
    }
    PurgeReport.Builder next = PurgeReport.newBuilder().setRound(ended).setArchivedRound(logged);
    for (Jurisdiction each : map.getJurisdictionsList()) {
      if (each.getStage() == Stage.GATHERING && isGathered(each)) {
        next.addGathered(each.getName());
      }
    }
    report =
        next.setSentObjects(gatherings.values().stream().mapToLong(it -> it.sentObjects).sum())
            .build();
  }

  private void followMap() {
    for (Jurisdiction each : moves.groups.map().getJurisdictionsList()) {
      if (each.getStage() != Stage.OPENING && mayHaveObjectsOf(each)) {
        gatherings.computeIfAbsent(
            each.getName(), _ -> new Gathering(parts, moves, batcher, each.getPrefix()));
      } else if (gatherings.containsKey(each.getName())) {
        gatherings.remove(each.getName()).close();
      }
    }
  }

  /** A jurisdiction's shard has never had another's objects, since no prefix begins another. */
  private boolean mayHaveObjectsOf(Jurisdiction jurisdiction) {
    return moves.groups.jurisdictionOfShard(parts.group()).isEmpty()
        && !moves.ledger.purges.state().getClosedPrefixesList().contains(jurisdiction.getPrefix());
  }

  private boolean isGathered(Jurisdiction jurisdiction) {
    Gathering gathering = gatherings.get(jurisdiction.getName());
    return gathering == null || gathering.hasEnded();
  }

  /** An earlier leader with an older map may have let an object in, so this one has looked too. */
  private void beginRoundIfGathered(ClusterMap map) {
    List<Jurisdiction> due =
        map.getJurisdictionsList().stream()
            .filter(it -> it.getPurgeRound() != 0 && it.getPurgeRound() <= map.getPurgeRound())
            .filter(this::mayHaveObjectsOf)
            .toList();
    if (due.stream().allMatch(this::isGathered)) {
      List<String> prefixes = due.stream().map(Jurisdiction::getPrefix).toList();
      round = new PurgeRound(parts, this, moves, map, prefixes);
    }
  }

  PurgeCommand.Builder newCommand() {
    return PurgeCommand.newBuilder().setTerm(leadership.term()).setNumber(++commands);
  }

  void propose(PurgeCommand command) {
    batcher.add(Command.newBuilder().setPurge(command));
    batcher.afterNextEntry(this::tick);
  }

  public void leaderChanged() {
    gatherings.values().forEach(Gathering::close);
    gatherings.clear();
    stopRound();
    report = PurgeReport.getDefaultInstance();
  }

  private void stopRound() {
    if (round != null) {
      round.close();
      round = null;
    }
  }
}
