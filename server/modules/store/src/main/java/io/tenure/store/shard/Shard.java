package io.tenure.store.shard;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.group.Leadership;
import io.tenure.group.Machine;
import io.tenure.group.Records;
import io.tenure.group.Scans;
import io.tenure.group.Watchers;
import io.tenure.legacy.OldCommits;
import io.tenure.loop.Loop;
import io.tenure.store.shard.alarms.AlarmScheduler;
import io.tenure.store.shard.alarms.HostChooser;
import io.tenure.store.shard.backups.BackupRequests;
import io.tenure.store.shard.history.ArchiveDuties;
import io.tenure.store.shard.history.HistorySink;
import io.tenure.store.shard.keys.KeyClockKeeper;
import io.tenure.store.shard.leading.DeploymentMark;
import io.tenure.store.shard.leading.GroupLocator;
import io.tenure.store.shard.leading.ProposalBatcher;
import io.tenure.store.shard.leases.Expiry;
import io.tenure.store.shard.leases.KnownLeases;
import io.tenure.store.shard.leases.Openings;
import io.tenure.store.shard.leases.Reservations;
import io.tenure.store.shard.leases.TenancyAdmission;
import io.tenure.store.shard.ledger.BatchCheck;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.store.shard.moves.CopyLimits;
import io.tenure.store.shard.moves.HeldBatches;
import io.tenure.store.shard.moves.HomeProofs;
import io.tenure.store.shard.moves.Moves;
import io.tenure.store.shard.purges.Purging;
import io.tenure.store.shard.state.Contents;
import io.tenure.store.shard.state.StateRows;
import io.tenure.store.shard.transfers.ShareReporter;
import io.tenure.store.shard.transfers.ShareSurvey;
import io.tenure.store.shard.transfers.Transfers;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.BatchResult.Verdict;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.ClockWanted;
import io.tenure.wire.Command;
import io.tenure.wire.Contested;
import io.tenure.wire.DeadLetterCount;
import io.tenure.wire.Formats;
import io.tenure.wire.Leader;
import io.tenure.wire.Lengths;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.Operation;
import io.tenure.wire.Operations;
import io.tenure.wire.Operations.Step;
import io.tenure.wire.PurgeReport;
import io.tenure.wire.Question;
import io.tenure.wire.Roster;
import io.tenure.wire.ShardEntry;
import io.tenure.wire.Shares;
import io.tenure.wire.TenancyRecord;
import io.tenure.wire.Timeouts;
import io.tenure.wire.WakeUpResult;
import io.tenure.wire.WhoLeads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One replica of a shard. While it leads, it logs what hosts send and tells them the verdict. */
public final class Shard implements Machine {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final long STALL_NANOS = Timeouts.SHORTEST_SETTING.toNanos();

  private final Parts parts;
  private final Loop loop;
  private final Ledger ledger;
  private final Queries queries;
  private final Leadership leadership;
  private final Expiry expiry = new Expiry();
  private final Reservations reservations = new Reservations();
  private final KeyClockKeeper keyClock;
  private final ProposalBatcher batcher;
  private final Watchers rosterWatchers;
  private final AlarmScheduler alarms;
  private final BackupRequests backups;
  private final Moves moves;
  private final Transfers transfers;
  private final Purging purging;
  private final GroupLocator groups;
  private final HomeProofs homes;
  private final HeldBatches held;
  private final UnusedNames unused;
  private final Looks looks;
  private final TenancyAdmission admission;
  private final Openings openings;
  private final ShareSurvey survey;
  private final DeploymentMark mark;
  private long lastTickNanos;

  /** Null in a shard that runs outside a node, and so can have no archive. */
  private ArchiveDuties archive;

  /** A shard that is home to every name, wakes no objects for their alarms, and moves none. */
  public Shard(Parts parts, Duration keyWindow, LongSupplier leaseCacheBytes) {
    this(parts, keyWindow, leaseCacheBytes, (_, _) -> Optional.empty(), GroupLocator.NONE);
  }

  /** The key window is how long the result of a call is kept under its idempotency key. */
  public Shard(
      Parts parts,
      Duration keyWindow,
      LongSupplier leaseCacheBytes,
      HostChooser hosts,
      GroupLocator groups) {
    this(parts, keyWindow, Contents.EVENTS_KEPT, leaseCacheBytes, hosts, groups);
  }

  /** For the simulation, which keeps fewer events. Every replica must keep the same number. */
  public Shard(
      Parts parts,
      Duration keyWindow,
      int eventsKept,
      LongSupplier leaseCacheBytes,
      HostChooser hosts,
      GroupLocator groups) {
    this.parts = parts;
    this.loop = parts.loop();
    this.ledger = new Ledger(parts.table(), eventsKept, leaseCacheBytes);
    this.leadership = new Leadership(parts);
    this.keyClock = new KeyClockKeeper(loop, keyWindow);
    this.batcher = new ProposalBatcher(parts.log(), loop, leadership);
    this.rosterWatchers = new Watchers(loop);
    this.alarms = new AlarmScheduler(parts, ledger, hosts, groups::holdsAlarms);
    this.backups = new BackupRequests(parts, leadership, ledger, batcher);
    this.moves = new Moves(parts, leadership, ledger, batcher, groups, backups::holdsMessages);
    this.homes = new HomeProofs(parts, ledger, groups, moves.peers);
    this.held = new HeldBatches(homes, this::submit);
    this.unused = new UnusedNames(parts, leadership, ledger, batcher, homes, moves);
    this.groups = groups;
    this.purging = new Purging(parts, leadership, batcher, moves, backups::holdsMessages);
    this.looks = new Looks(parts, ledger, unused, homes, reservations, new Scans(parts));
    this.transfers =
        new Transfers(parts, leadership, batcher, moves, unused.trials, backups::holdsMessages);
    this.admission = new TenancyAdmission(ledger.tenancies, loop);
    this.openings = new Openings(ledger.tenancies);
    this.survey = new ShareSurvey(parts, ledger.shares);
    this.mark = new DeploymentMark(parts.table(), leadership, batcher, ledger.tenancies);
    this.queries =
        new Queries(
            parts.table(),
            ledger,
            moves,
            new Scans(parts),
            loop,
            it -> expiry.isSteady(it, loop.nanoTime()));
    this.lastTickNanos = loop.nanoTime();
    observe(loop.nanoTime());
    parts.log().keepScrubbed(ledger.purges.state().getArchivedRound());
    loop.every(TICK, this::tick);
  }

  /** Gives the count as this replica has it. Any thread may use the result. */
  public Supplier<DeadLetterCount> deadLetterCounter() {
    return ledger.servedDeadLetters;
  }

  /** For a store whose shards share its heap. */
  public Shard limitingCopies(Supplier<CopyLimits> limits) {
    moves.limits = limits;
    return this;
  }

  /** The sink says whether the shard keeps its history. To be called before any entry. */
  public Shard archivingTo(HistorySink sink) {
    archive = new ArchiveDuties(parts, ledger, batcher, sink);
    purging.archivedRound = archive::purgedRound;
    return this;
  }

  /** The second copies that this replica keeps. Any thread may ask. */
  public Stream<String> secondCopies() {
    return ledger.secondCopies.objects().filter(object -> !ledger.shares.isGone(object));
  }

  /** It is empty unless this replica leads. Any thread may ask. */
  public PurgeReport purgeReport() {
    return purging.report();
  }

  public ShareReporter shareReporter() {
    return survey;
  }

  @Override
  public void receive(Address from, Message message) {
    if (archive != null) {
      archive.hear(message);
    }
    switch (message) {
      case Batch batch -> submit(from, batch);
      case Question question when !Lengths.fits(question.getObject()) -> {}
      case Question question when archive != null && archive.putsOff(question) ->
          leadership.decline(from, question);
      case Question question when mark.takes(question) -> mark.consider(from, question);
      case Question question when BackupRequests.includes(question) ->
          backups.consider(from, question);
      case Question question when ledger.shares.forwards(question) -> forward(from, question);
      case Question question when Transfers.includes(question) ->
          transfers.consider(from, question);
      case Question question when question.hasTrialLease() ->
          unused.trials.consider(from, question);
      case Question question when question.hasMove() && unused.mustWait(question.getObject()) ->
          leadership.decline(from, question);
      case Question question when Moves.includes(question) -> moves.consider(from, question);
      case Question question when question.hasLeftResults() ->
          purging.leftBehind.consider(from, question);
      case Answer answer -> moves.peers.answered(from.node(), answer);
      case Question question -> consider(from, question);
      case WakeUpResult result when leadership.leads() -> alarms.answered(from.node(), result);
      case ClockWanted question when leadership.leads() -> alarms.clock.asked(from, question);
      case WhoLeads question -> {
        if (from.equals(Address.host(from.node())) && !question.getIsDeaf()) {
          expiry.heardFrom(from.node(), ledger.tenancies.alive(), loop.nanoTime());
        }
        leadership.keepInformed(from);
      }
      default -> {}
    }
  }

  private void submit(Address host, Batch batch) {
    if (!leadership.leads()) {
      leadership.tell(host);
      return;
    }
    // One that does not exist yet may be another host's by the time that the batch is applied.
    if (isAnothers(batch.getTenancy(), host) || batch.getTenancy() > ledger.tenancies.last()) {
      return;
    }
    if (batch.getHostIsFull()) {
      expiry.unsettle(batch.getTenancy(), loop.nanoTime());
    }
    Optional<Verdict> verdict = ledger.settled(batch);
    List<Step> steps = BatchCheck.stepsIfSound(batch);
    if (steps == null) {
      // The host gives up its tenancy, and tells its callers that their outcomes are unknown.
      report(host.node(), batch, List.of(), Verdict.FENCED);
    } else if (verdict.isPresent()) {
      report(host.node(), batch, UnusedNames.awaitedClaims(steps, List.of()), verdict.get());
    } else if (purging.bars(steps)) {
      report(host.node(), batch, List.of(), Verdict.FENCED);
    } else if (!held.holds(host, batch, steps)) {
      long lastApplied = ledger.tenancies.lastBatchOf(batch.getTenancy());
      // Checking claims reads their leases, which is wasted on a batch that will not be logged.
      Command.Builder command =
          batch.getNumber() == batcher.nextOf(batch.getTenancy(), lastApplied)
              ? unused.commandFor(host.node(), batch, steps, reservations)
              : Command.newBuilder().setBatch(batch);
      switch (batcher.offer(
          command, steps.size() - command.getDeferredClaimsCount(), lastApplied)) {
        // An heir that is asked now has made way by the time that the claim is repeated.
        case LOGGED -> askHeirsToMakeWay(command, steps);
        case LOGGED_BEFORE -> {}
        case FOLLOWS_GAP -> report(host.node(), batch, List.of(), Verdict.GAP);
      }
    }
  }

  private void askHeirsToMakeWay(Command.Builder logged, List<Step> sent) {
    List<Step> steps =
        logged.getDeferredClaimsCount() == 0 ? sent : Operations.of(logged.getBatch());
    for (Operation claim : UnusedNames.awaitedClaims(steps, List.of())) {
      ledger
          .heirInTheWay(claim.getObject(), logged.getBatch().getTenancy())
          .ifPresent(heir -> askHeirToMakeWay(claim.getObject(), heir));
    }
  }

  /** The asker names the index of all that it knows to be applied, so no answer misses that. */
  private void look(Address host, Question question) {
    long tenancy = question.getLook().getTenancy();
    if (parts.table().appliedIndex() < question.getMinIndex()) {
      leadership.decline(host, question);
    } else if (Looks.isSound(question.getLook()) && !isAnothers(tenancy, host)) {
      looks.answer(
          host,
          question,
          inherited -> {
            BatchResult.Builder result =
                resultOf(Batch.newBuilder().setTenancy(tenancy).build(), Verdict.INHERITED)
                    .setIndex(parts.table().appliedIndex())
                    .addAllClaims(inherited);
            answer(host, question, Answer.newBuilder().setLook(result).build());
          });
    }
  }

  private BatchResult.Builder resultOf(Batch batch, Verdict verdict) {
    return mark.newResult()
        .setShard(parts.group())
        .setTenancy(batch.getTenancy())
        .setNumber(batch.getNumber())
        .setVerdict(verdict)
        .setTime(ledger.history.time());
  }

  /** A host may neither write under another's tenancy nor end it. */
  private boolean isAnothers(long tenancy, Address sender) {
    TenancyRecord found = ledger.tenancies.find(tenancy);
    return found != null && !found.getHost().equals(sender.node());
  }

  private void consider(Address asker, Question question) {
    if (question.hasRoster()) {
      rosterWatchers.add(asker);
    }
    if (question.hasFindHome()) {
      sayWhetherInUse(asker, question);
    } else if (!leadership.leads() && !question.hasReadEvents()) {
      // Events never change, so any replica that has them may hand them out.
      leadership.decline(asker, question);
    } else if (question.hasLook()) {
      look(asker, question);
    } else if (question.hasConfirmHome()) {
      batcher.afterNextEntry(() -> sayWhetherInUse(asker, question));
    } else if (question.hasOpenTenancy()
        && !(groups.mayHold(asker.node(), parts.group())
            && admission.admits(asker.node(), question.getOpenTenancy()))) {
      leadership.decline(asker, question);
    } else if (question.hasOpenTenancy()) {
      open(asker, question);
    } else if (question.hasEndTenancy()) {
      endEarly(asker, question);
    } else if (Queries.needsConfirmedLeader(question)) {
      batcher.afterNextEntry(() -> query(asker, question));
    } else {
      query(asker, question);
    }
  }

  private void open(Address host, Question question) {
    openings
        .find(host.node(), question.getId())
        .ifPresentOrElse(
            tenancy -> sayOpened(tenancy, question.getId(), /* hasShares= */ true),
            () ->
                batcher.add(
                    Command.newBuilder()
                        .setHost(host.node())
                        .setQuestion(question.getId())
                        .setFirstShares(Shares.encode(Shares.decode(question.getFirstShares())))
                        .setOpen(stretched(question.getOpenTenancy()))));
  }

  /** Returns the task that answers the host. */
  private Runnable applyOpen(Command command, int format) {
    long id = ledger.tenancies.open(command.getHost(), command.getOpen());
    TenancyRecord tenancy = ledger.tenancies.find(id);
    boolean hasShares = format >= Formats.SIXTH && !command.getFirstShares().isEmpty();
    if (hasShares) {
      ledger.heirs.take(id, command.getFirstShares());
      ledger.heirs.succeedTo(id, command.getFirstShares());
      openings.note(command.getHost(), command.getQuestion(), id);
    }
    return () -> sayOpened(tenancy, command.getQuestion(), hasShares);
  }

  private void sayOpened(TenancyRecord tenancy, long question, boolean hasShares) {
    Answer.Builder answer =
        Answer.newBuilder()
            .setTenancy(tenancy.getId())
            .setTenancyMillis(tenancy.getTerms().getLengthMillis())
            .setRoundedTerm(ledger.history.roundedTermOf(leadership.term()));
    if (hasShares) {
      answer.setOpening(fullResultOf(batchZeroOf(tenancy), Verdict.APPLIED));
    }
    leadership.answer(Address.host(tenancy.getHost()), question, answer);
  }

  /**
   * A host that does not learn of the longer tenancy relies on less than it could, which is safe.
   */
  private OpenTenancy stretched(OpenTenancy terms) {
    Timeouts granted =
        Timeouts.ofMillis(terms.getLengthMillis()).stretchedFor(batcher.commitNanos());
    return terms.toBuilder()
        .setLengthMillis((int) NANOSECONDS.toMillis(granted.tenancyNanos()))
        .build();
  }

  private void query(Address asker, Question question) {
    Consumer<Answer.Builder> reply =
        ledger.shares.unlessChanged(it -> answer(asker, question, it.build()));
    if (ledger.shares.forwards(question)) {
      forward(asker, question);
    } else if (!queries.answer(asker, question, reply)) {
      leadership.decline(asker, question);
    }
  }

  private void forward(Address asker, Question question) {
    leadership.answer(asker, question.getId(), ledger.shares.forward(question.getObject()));
  }

  private void sayWhetherInUse(Address asker, Question question) {
    unused.sayWhetherInUse(question.getObject(), asker, question.getId());
  }

  /** Any thread may call this. An asker that is declined for want of room asks again soon. */
  private void answer(Address asker, Question question, Answer answer) {
    boolean fits = parts.outbox().hasRoomFor(asker, answer.getSerializedSize());
    leadership.answer(
        asker,
        question.getId(),
        fits ? answer.toBuilder() : Answer.newBuilder().setDeclined(Leader.getDefaultInstance()));
  }

  /** A batch that has yet to arrive voids this end, and the host then asks again. */
  private void endEarly(Address host, Question question) {
    TenancyRecord tenancy = ledger.tenancies.find(question.getEndTenancy());
    if (tenancy == null) {
      leadership.answer(host, question.getId(), Answer.newBuilder());
    } else if (!isAnothers(tenancy.getId(), host)) {
      long lastBatch = Math.max(tenancy.getLastBatch(), batcher.lastLogged(tenancy.getId()));
      Command.End.Builder end =
          Command.End.newBuilder().setTenancy(tenancy.getId()).setLastBatch(lastBatch);
      batcher.add(Command.newBuilder().setEnd(end));
      leadership.decline(host, question);
    }
  }

  @Override
  public void apply(long index, ByteString bytes) {
    ShardEntry entry = Records.parseSharing(ShardEntry.parser(), bytes);
    List<Runnable> answers = new ArrayList<>();
    boolean mayHaveEnded = false;
    boolean mayHavePurged = false;
    ledger.keys.useFormat(entry.getFormat());
    ledger.moves.useFormat(entry.getFormat());
    ledger.purges.useFormat(entry.getFormat());
    ledger.history.beginEntry(entry);
    for (Command command : entry.getCommandsList()) {
      String host = command.getHost();
      boolean isRecorded = ledger.history.isKept() && !command.hasBatch();
      if (isRecorded) {
        ledger.history.beginCommand();
      }
      switch (command.getKindCase()) {
        case BATCH -> {
          Batch batch = OldCommits.upgraded(command.getBatch());
          List<Step> steps = Operations.of(batch);
          KnownLeases.takeFrom(command, steps, ledger.leases);
          Verdict verdict = ledger.apply(batch, steps);
          if (verdict == Verdict.GAP) {
            batcher.forget(batch.getTenancy());
          }
          answers.add(
              () ->
                  report(
                      host,
                      batch,
                      UnusedNames.awaitedClaims(steps, command.getDeferredClaimsList()),
                      verdict));
        }
        case OPEN -> answers.add(applyOpen(command, entry.getFormat()));
        case END -> {
          // They hear of their new shares before edges hear the roster, and send them the calls.
          for (TenancyRecord heir :
              ledger.end(command.getEnd().getTenancy(), command.getEnd().getLastBatch())) {
            answers.add(() -> reportUnasked(heir));
          }
          batcher.tenanciesEnded(id -> ledger.tenancies.find(id) == null);
          mayHaveEnded = true;
        }
        case KEY_CLOCK -> ledger.keys.move(command.getKeyClock());
        case RAISE_MARK -> mark.raise(command.getRaiseMark());
        case IMPORT_PAGE -> answers.add(backups.applyImport(command));
        case MOVE -> ledger.moves.apply(command.getMove());
        case TRANSFER -> ledger.transfers.apply(parts.group(), command.getTransfer());
        case PURGE -> {
          ledger.purges.apply(command.getPurge());
          mayHavePurged = true;
        }
        case SNAPSHOT -> backups.applyOrder(command.getSnapshot());
        case ARCHIVED -> ledger.history.archived(command.getArchived());
        case KIND_NOT_SET -> throw new IllegalStateException("a command of a later version");
      }
      if (isRecorded) {
        ledger.history.endCommand();
      }
    }
    ledger.commit(index);
    if (mayHavePurged) {
      parts.log().keepScrubbed(ledger.purges.state().getArchivedRound());
    }
    backups.entryApplied();
    batcher.applied(entry);
    moves.entryApplied();
    transfers.entryApplied();
    unused.trials.applied(entry.getTerm(), entry.getTrialLeasesList());
    observe(parts.log().lastArrivalNanos(loop.nanoTime()));
    if (leadership.leads()) {
      answers.forEach(Runnable::run);
      if (mayHaveEnded) {
        announceRoster();
        nameStandIn();
      }
    }
  }

  /** Once home's hosts are gone, the lead goes where the objects are about to. */
  private void nameStandIn() {
    Stream<String> hosts = ledger.tenancies.alive().stream().map(TenancyRecord::getHost);
    parts.log().nameStandIn(groups.standInOf(parts.group(), hosts));
  }

  private void announceRoster() {
    Roster roster = queries.roster().setShard(parts.group()).build();
    rosterWatchers.all().forEach(edge -> parts.outbox().send(edge, roster));
  }

  private void observe(long arrivedNanos) {
    expiry.observe(ledger.tenancies.alive(), arrivedNanos);
    keyClock.observe(ledger.keys.clock());
  }

  /**
   * Claims are answered from the leases as they are now, so that a resent batch gets its answer
   * too. A host does not release or claim an object until it has that answer.
   */
  private void report(String host, Batch batch, List<Operation> claims, Verdict verdict) {
    BatchResult.Builder result = fullResultOf(batch, verdict);
    if (verdict == Verdict.APPLIED) {
      claims.forEach(claim -> result.addClaims(outcomeOf(claim, host, batch.getTenancy())));
    }
    parts.outbox().send(Address.host(host), result.build());
  }

  /**
   * This answers batch 0, which no host awaits, so it cannot stand in for a lost answer with the
   * outcomes of claims.
   */
  private void reportUnasked(TenancyRecord tenancy) {
    report(tenancy.getHost(), batchZeroOf(tenancy), List.of(), Verdict.APPLIED);
  }

  private static Batch batchZeroOf(TenancyRecord tenancy) {
    return Batch.newBuilder().setTenancy(tenancy.getId()).build();
  }

  private BatchResult.Builder fullResultOf(Batch batch, Verdict verdict) {
    BatchResult.Builder result =
        resultOf(batch, verdict)
            .setHoldsMessages(backups.holdsMessages())
            .setIndex(parts.table().appliedIndex())
            .setKeyClock(ledger.keys.clock())
            .setCommitMillis((int) NANOSECONDS.toMillis(batcher.commitNanos()))
            .setQueuedMillis((int) NANOSECONDS.toMillis(parts.log().messageWaitNanos()))
            .setBeatNanos((int) batcher.beat().periodNanos())
            .setAllowedBytesPerSecond(archive == null ? 0 : archive.allowedBytesPerSecond())
            .setLeaderNanos(loop.nanoTime());
    ledger.heirs.describe(batch.getTenancy(), result);
    return result;
  }

  private ClaimResult.Builder outcomeOf(Operation claim, String host, long claimant) {
    String object = claim.getObject();
    ClaimResult.Builder outcome = ledger.describe(object);
    boolean won = outcome.getLease().getTenancy() == claimant;
    homes.explain(outcome, won);
    if (won && outcome.getLease().getSequence() > 0) {
      outcome.setState(StateRows.inLease(ledger.lease(object)));
      outcome.addAllKeys(
          looks.findKeys(object, claim.getClaim().getKeysList(), outcome.getLease()));
    } else if (!won && claim.getClaim().getContests() && !outcome.getHolder().isEmpty()) {
      boolean insists = claim.getClaim().getInsists();
      if (insists) {
        reservations.reserve(object, host, loop.nanoTime());
      }
      contest(outcome.getHolder(), Contested.newBuilder().setObject(object).setInsists(insists));
    } else if (!outcome.getHeir().isEmpty()) {
      // The claimant may be the heir itself, whose claim was put off for another reason.
      ledger.heirInTheWay(object, claimant).ifPresent(heir -> askHeirToMakeWay(object, heir));
    }
    return outcome;
  }

  private void askHeirToMakeWay(String object, String heir) {
    contest(heir, Contested.newBuilder().setObject(object).setIsShare(true));
  }

  private void contest(String host, Contested.Builder contested) {
    parts.outbox().send(Address.host(host), contested.setShard(parts.group()).build());
  }

  @Override
  public void leaderChanged(String leader, long term) {
    leadership.changed(leader, term);
    batcher.leaderChanged();
    backups.leaderChanged();
    moves.leaderChanged();
    transfers.leaderChanged();
    purging.leaderChanged();
    homes.leaderChanged();
    held.leaderChanged();
    survey.leaderChanged();
    if (archive != null) {
      archive.leaderChanged(leadership.leads(), term);
    }
    if (leadership.leads()) {
      expiry.startGraceForLiving(ledger.tenancies.alive(), loop.nanoTime());
      ledger.tenancies.alive().forEach(tenancy -> leadership.tell(Address.host(tenancy.getHost())));
      // The tenancies of hosts that were lost with the last leader are overdue by now.
      loop.execute(this::tick);
    }
  }

  private void tick() {
    long nowNanos = loop.nanoTime();
    if (nowNanos - lastTickNanos > STALL_NANOS) {
      // It was this replica that stood still, and the renewals may be waiting to be read.
      expiry.stoodStill(
          ledger.tenancies.alive(), nowNanos - lastTickNanos - TICK.toNanos(), nowNanos);
    }
    lastTickNanos = nowNanos;
    reservations.dropExpired(nowNanos);
    nameStandIn();
    if (leadership.leads()) {
      expiry
          .overdue(ledger.tenancies.alive(), nowNanos)
          .forEach(end -> batcher.add(Command.newBuilder().setEnd(end)));
      expiry.nanosUntilNext(ledger.tenancies.alive(), nowNanos).ifPresent(this::tickEarlyIfNeeded);
      keyClock
          .due(ledger.keys, parts.log().peersWallMillis())
          .ifPresent(next -> batcher.add(Command.newBuilder().setKeyClock(next)));
      warnOfSlowCommits();
      alarms.tick();
      moves.tick();
      homes.tick();
      transfers.tick();
      purging.tick();
      if (archive != null) {
        archive.tick();
      }
      // A shard that retired would take its last changes with it.
      survey.tick(
          backups.holdsSnapshot() || (ledger.history.hasWaiting() && ledger.shares.keepsNone()));
    }
  }

  /**
   * A host whose tenancy is shorter than a commit is told the present commit time. It can then open
   * a longer one without waiting for the next commit.
   */
  private void warnOfSlowCommits() {
    long commitMillis = NANOSECONDS.toMillis(batcher.commitNanos());
    for (TenancyRecord tenancy : ledger.tenancies.alive()) {
      if (commitMillis > tenancy.getTerms().getLengthMillis()) {
        reportUnasked(tenancy);
      }
    }
  }

  /** A whole failover is waiting for that moment. */
  private void tickEarlyIfNeeded(long dueInNanos) {
    if (dueInNanos < TICK.toNanos()) {
      loop.after(dueInNanos, this::tick);
    }
  }
}
