package io.tenure.store.shard.alarms;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import io.tenure.flow.BackgroundWindow;
import io.tenure.group.Machine;
import io.tenure.loop.Loop;
import io.tenure.store.shard.alarms.WakeUpTargets.Target;
import io.tenure.store.shard.leases.Leases;
import io.tenure.store.shard.leases.Tenancies;
import io.tenure.store.shard.ledger.Ledger;
import io.tenure.wire.Address;
import io.tenure.wire.TenancyRecord;
import io.tenure.wire.WakeUp;
import io.tenure.wire.WakeUpResult;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * While its replica leads, asks hosts to wake the objects whose alarms are due, oldest first.
 *
 * <p>Nothing here is durable, and nothing needs to be. An object stays in the {@code AlarmIndex}
 * until a turn has dealt with its alarm, so a wake-up that is lost is simply made again, by this
 * leader or the next. One that is repeated finds nothing due.
 *
 * <p>Only a {@link BackgroundWindow} of wake-ups is open at a time. However many alarms fall due
 * together, they use what the hosts and the log have to spare, and build no long queue there.
 */
public final class AlarmScheduler {
  /** Enough for a claim, a load and a commit between distant regions. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** The pause after a host has put a wake-up off, perhaps because its clock is a little behind. */
  private static final long PAUSE_NANOS = Duration.ofMillis(200).toNanos();

  /** A clock may be set right, or the object may get another owner or an earlier alarm. */
  private static final long LONGEST_DEFERRAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** Each search has to pass over all alarms that are held, so searches are rarer meanwhile. */
  private static final long HELD_SEARCH_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  /** Hosts are asked in turn, and with many of them the first would be asked again for ever. */
  private static final int MOST_DECLINES = 12;

  /** A wake-up that holds a place in the window. The host is empty while it only pauses. */
  private record Open(String host, long untilNanos, boolean mayDecline, int declines) {}

  public final ClockTeller clock;

  private final Machine.Parts parts;
  private final Loop loop;
  private final Tenancies tenancies;
  private final Leases leases;
  private final BooleanSupplier holdsAlarms;
  private final WakeUpTargets targets;
  private final OutboxSweep sweep;
  private final Map<String, Open> open = new LinkedHashMap<>();
  private final BackgroundWindow window = new BackgroundWindow();
  private final DueObjects due = new DueObjects();
  private long tickedNanos;
  private long searchedNanos;

  /**
   * Objects whose owner's clock is far behind this one's. They wait outside the window, or they
   * would keep the alarms of all other hosts out of it. A search reads this from its own thread.
   */
  private final Set<String> deferred = ConcurrentHashMap.newKeySet();

  private final AlarmSearches searches;
  private final RecentSearch recentSearch;

  public AlarmScheduler(
      Machine.Parts parts, Ledger ledger, HostChooser hosts, BooleanSupplier holdsAlarms) {
    this.parts = parts;
    this.clock = new ClockTeller(parts);
    this.loop = parts.loop();
    this.tenancies = ledger.tenancies;
    this.leases = ledger.leases;
    this.holdsAlarms = holdsAlarms;
    this.searchedNanos = loop.nanoTime();
    this.sweep = new OutboxSweep(loop, parts.table(), ledger.alarms, ledger.leases);
    this.searches =
        new AlarmSearches(
            loop, parts.table(), ledger.alarms, new Line(due.oldest), new Line(due.newest));
    this.recentSearch = new RecentSearch(loop, parts.table(), ledger.alarms, new Line(due.recent));
    this.targets = new WakeUpTargets(hosts);
  }

  /** Only the leader calls this. */
  public void tick() {
    long nowNanos = loop.nanoTime();
    if (nowNanos - tickedNanos > TIMEOUT_NANOS) {
      // Another replica has led meanwhile.
      due.clear();
    }
    tickedNanos = nowNanos;
    targets.forgetOld(nowNanos);
    for (var wakeUps = open.values().iterator(); wakeUps.hasNext(); ) {
      Open wakeUp = wakeUps.next();
      if (nowNanos - wakeUp.untilNanos >= 0) {
        targets.suspect(wakeUp.host, nowNanos);
        wakeUps.remove();
        window.ended(wakeUp.host.isEmpty() ? PAUSE_NANOS : TIMEOUT_NANOS);
      }
    }
    fillWindow();
    if (!searches.isUnderWay() && open.size() <= window.size() / 2) {
      sweep.tick(objects -> found(objects, due.oldest));
    }
    if (!holdsAlarms.getAsBoolean()
        || searches.isUnderWay()
        || searches.isBehind()
        || nowNanos - searchedNanos > HELD_SEARCH_PAUSE_NANOS) {
      searchedNanos = nowNanos;
      searches.advance();
    }
    searches.lookAtThePresent();
    if (searches.isBehind()) {
      recentSearch.tick();
    }
  }

  /** Only the leader calls this. */
  public void answered(String host, WakeUpResult result) {
    String object = result.getObject();
    Open wakeUp = open.get(object);
    if (wakeUp == null || !wakeUp.host.equals(host)) {
      return;
    }
    long notDueNanos = MILLISECONDS.toNanos(Integer.toUnsignedLong(result.getNotDueForMillis()));
    boolean isDeferred = !result.getRang() && notDueNanos > PAUSE_NANOS;
    if (isDeferred) {
      deferred.add(object);
      loop.after(Math.min(notDueNanos, LONGEST_DEFERRAL_NANOS), () -> deferred.remove(object));
    }
    if (result.getRang() || isDeferred) {
      open.remove(object);
      window.ended(loop.nanoTime() - (wakeUp.untilNanos - TIMEOUT_NANOS));
      fillWindow();
      // Each search passes over the open ones, so it should find many new ones.
      if (searches.isBehind() && due.oldest.size() <= window.size() / 2) {
        searches.advance();
      }
    } else if (tenancies.alive().stream().anyMatch(it -> it.getHost().equals(result.getHolder()))) {
      send(object, new Target(result.getHolder(), true), wakeUp.declines);
    } else if (result.getDeclined() && wakeUp.mayDecline) {
      targets.declined(host, loop.nanoTime());
      open.remove(object);
      wake(object, wakeUp.declines + 1);
    } else {
      targets.suspect(host, loop.nanoTime());
      open.put(object, new Open("", loop.nanoTime() + PAUSE_NANOS, false, 0));
    }
  }

  private void found(List<String> objects, Set<String> line) {
    objects.stream().filter(it -> !open.containsKey(it)).forEach(line::add);
    fillWindow();
  }

  private void fillWindow() {
    while (!due.isEmpty() && window.hasRoomBeside(open.size())) {
      wake(due.take(), 0);
    }
  }

  private void wake(String object, int declines) {
    Set<String> tenants = tenancies.alive().stream().map(TenancyRecord::getHost).collect(toSet());
    targets.choose(object, tenants).ifPresent(target -> send(object, target, declines));
  }

  private void send(String object, Target target, int declines) {
    boolean mayDecline = target.mayDecline() && declines < MOST_DECLINES;
    open.put(
        object, new Open(target.host(), loop.nanoTime() + TIMEOUT_NANOS, mayDecline, declines));
    WakeUp wakeUp =
        WakeUp.newBuilder()
            .setShard(parts.group())
            .setObject(object)
            .setNowMillis(loop.wallMillis())
            .setMayDecline(mayDecline)
            .setAllowsTimers(true)
            .build();
    parts.outbox().send(Address.host(target.host()), wakeUp);
  }

  /** Any thread may ask. */
  private boolean hasOutboxDue(String object, long nowMillis) {
    long outboxMillis = leases.readPastTheCache(object).getOutboxMillis();
    return outboxMillis != 0 && outboxMillis <= nowMillis;
  }

  private final class Line implements AlarmSearches.Line {
    private final Set<String> objects;

    Line(Set<String> objects) {
      this.objects = objects;
    }

    @Override
    public int room() {
      return window.size() - objects.size();
    }

    @Override
    public Predicate<String> alreadyFound() {
      Set<String> found = new HashSet<>(open.keySet());
      due.addAllTo(found);
      boolean wakesOnlyOutboxes = holdsAlarms.getAsBoolean();
      long nowMillis = loop.wallMillis();
      return object ->
          found.contains(object)
              || deferred.contains(object)
              || (wakesOnlyOutboxes && !hasOutboxDue(object, nowMillis));
    }

    @Override
    public void add(List<String> found) {
      found(found, objects);
    }
  }
}
