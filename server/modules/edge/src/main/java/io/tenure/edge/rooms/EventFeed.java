package io.tenure.edge.rooms;

import io.tenure.cluster.GroupClient;
import io.tenure.edge.Event;
import io.tenure.edge.rooms.EventFetcher.Page;
import io.tenure.edge.routing.Router;
import io.tenure.loop.Loop;
import io.tenure.wire.Events;
import io.tenure.wire.Reply;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Gives each seat of a room every event once, in order. New events come from the owner. Whatever a
 * seat has missed, by joining late or through a failover, comes from storage.
 *
 * <p>The work is done in <em>passes</em> over the seats, a few seats at a time, when the lane's
 * {@link FanOutQueue} says so. Events that come during one pass share the next, and a big room may
 * gather them for longer, as {@link CrowdWrites} says.
 */
final class EventFeed {
  private static final int MOST_EVENTS_PER_PASS = 64;

  /** So much fills whole packets, and gains nothing from further company. */
  private static final int MOST_GATHERED_BYTES = 32 << 10;

  private static final class Pass {
    final RoomMember[] seats;
    final long beganNanos;

    /** Null unless storage has answered since the last pass began. */
    final Page page;

    List<Event> events;
    int visited;
    long oldestWanted = Long.MAX_VALUE;
    long nextWantedInSweep = Long.MAX_VALUE;

    Pass(RoomMember[] seats, List<Event> events, Page page, long beganNanos) {
      this.seats = seats;
      this.events = events;
      this.page = page;
      this.beganNanos = beganNanos;
    }
  }

  private final Loop loop;
  private final FanOutQueue fanOut;
  private final EventFetcher fetcher;
  private final Set<RoomMember> seats = new LinkedHashSet<>();

  /** Those that have missed an event which the others have been given. */
  private final Set<RoomMember> behind = new LinkedHashSet<>();

  /** New events, until a pass has taken them to every seat. */
  private final RecentEvents unsent;

  /** Events after that, kept only while somebody is behind, who would otherwise chase for ever. */
  private final RecentEvents recent;

  /** The seats, in an array that is never changed. Null since one has come or gone. */
  private RoomMember[] seatArray;

  private int size;
  private int shard;
  private long latest;

  /** A seat that lacks an event up to this one after its visit is behind. */
  private long passedUpTo;

  /** The events up to this one are deleted, though this edge or a replica may still have them. */
  private long lastDeleted;

  /** Null between passes. */
  private Pass pass;

  /**
   * Pages are fetched in sweeps, from the oldest event that is wanted up to the latest one at the
   * sweep's start. So seats that keep coming cannot hold up those that are ahead, or behind.
   */
  private long sweptTo;

  private long sweepEnd;

  private Page nextPage;
  private boolean needsCatchUp;

  /** When there was last no new event that waited for a pass. */
  private long waitingSinceNanos;

  private long deliveries;

  /** The last pass has used up the room's socket writes for the moment. */
  private boolean isGathering;

  EventFeed(String object, GroupClient groupClient, Router router, FanOutQueue fanOut) {
    this.loop = router.context.loop();
    this.fanOut = fanOut;
    this.unsent = new RecentEvents(router.recentEvents);
    this.recent = new RecentEvents(router.recentEvents);
    this.fetcher =
        new EventFetcher(
            object, groupClient, router.eventFetches, () -> !behind.isEmpty(), this::fetched);
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  private RoomMember[] seatArray() {
    if (seatArray == null) {
      seatArray = seats.toArray(RoomMember[]::new);
    }
    return seatArray;
  }

  private void seatsChanged() {
    size = seats.size();
    seatArray = null;
  }

  Collection<RoomMember> seats() {
    return seats;
  }

  /** How often a seat has been given an event, in all. */
  long deliveries() {
    return deliveries;
  }

  /** For how long work has been waiting, or 0 if there is none. */
  long delayNanos() {
    if (passedUpTo < latest) {
      return loop.nanoTime() - waitingSinceNanos;
    }
    return pass == null ? 0 : loop.nanoTime() - pass.beganNanos;
  }

  /** The owner has answered a join, and so said which events are durable and which are deleted. */
  void reached(int shard, Reply reply) {
    this.shard = shard;
    deletedUpTo(reply.getLastDeletedEvent());
    advanceTo(reply.getLastEvent());
    if (seats.isEmpty() && unsent.isEmpty()) {
      passedUpTo = latest;
    }
  }

  private void advanceTo(long number) {
    if (passedUpTo == latest) {
      waitingSinceNanos = loop.nanoTime();
    }
    latest = Math.max(latest, number);
    fetcher.locate(shard, latest);
  }

  /** A deletion that is news to this edge may still be from before a seat came. */
  private void deletedUpTo(long number) {
    if (number <= lastDeleted) {
      return;
    }
    lastDeleted = number;
    for (RoomMember seat : seats) {
      if (number >= seat.seatedAfter) {
        seat.subscriber.deleted();
      }
    }
  }

  /**
   * The owner has named its last event since this seat asked to join. So a subscriber that claims a
   * later one has it from some other history, such as another cluster's, and has to reload.
   */
  void add(RoomMember seat) {
    long after = seat.after.orElse(latest);
    boolean mustReload =
        after > latest
            || (after > 0 && seat.after.isPresent() && seat.subscriber.resumesAnotherHistory());
    long skipped = mustReload ? latest : Math.max(after, lastDeleted);
    seat.next = skipped + 1;
    seat.seatedAfter = latest;
    seat.isSeated = true;
    seats.add(seat);
    seatsChanged();
    seat.subscriber.joined(after);
    if (mustReload || skipped > after) {
      seat.subscriber.reset(skipped);
    }
    if (skipped < passedUpTo) {
      behind.add(seat);
    }
  }

  void remove(RoomMember seat) {
    seat.isSeated = false;
    seats.remove(seat);
    seatsChanged();
    behind.remove(seat);
    if (behind.isEmpty()) {
      recent.clear();
    }
  }

  void publish(Events events) {
    if (events.getFollowsDeletion()) {
      deletedUpTo(events.getFirst() - 1);
      advanceTo(events.getFirst() - 1);
    }
    if (needsNoPass(events)) {
      deliverAtOnce(events);
      return;
    }
    for (Event event : Event.allOf(events.getFirst(), events.getDataList())) {
      if (event.number > passedUpTo) {
        advanceTo(event.number);
        unsent.add(event);
      }
    }
    catchUp();
    // What there is no room for is dropped, and the seats that lack it then get it from storage.
    unsent.trim();
    if (pass != null && !pass.events.isEmpty() && !unsent.has(pass.events.getFirst())) {
      pass.events = List.of();
    }
  }

  /** Whether these are the next events for every seat, and few deliveries in all. */
  private boolean needsNoPass(Events events) {
    return events.getFirst() == latest + 1
        && (long) size * events.getDataCount() <= FanOutQueue.DELIVERIES_AT_ONCE
        && passedUpTo == latest
        && !hasWork()
        && behind.isEmpty();
  }

  private void deliverAtOnce(Events events) {
    for (int i = 0; i < events.getDataCount(); i++) {
      var event = new Event(++latest, events.getData(i));
      passedUpTo = latest;
      fetcher.locate(shard, latest);
      for (RoomMember seat : seatArray()) {
        if (seat.isSeated) {
          offer(seat, event);
        }
      }
    }
  }

  void catchUp() {
    needsCatchUp = !behind.isEmpty();
    fanOut.serve(this);
  }

  /** Gives one seat the new events now, so that something else that it is sent follows them. */
  void hurry(RoomMember seat) {
    if (seat.isSeated && seat.next <= latest) {
      unsent.from(seat.next).forEach(event -> offer(seat, event));
    }
  }

  /** Makes about so many deliveries, and returns whether there is more to do. */
  boolean deliver(int mostDeliveries) {
    long left = mostDeliveries;
    while (left > 0 && hasWork()) {
      pass = pass == null ? beginPass() : pass;
      long before = deliveries;
      RoomMember seat = pass.visited < pass.seats.length ? pass.seats[pass.visited++] : null;
      if (seat != null && seat.isSeated) {
        visit(seat);
      }
      left -= Math.max(1, deliveries - before);
      if (pass.visited == pass.seats.length) {
        endPass();
      }
    }
    return hasWork();
  }

  private boolean hasWork() {
    return pass != null || hasNewsDue() || needsCatchUp || nextPage != null;
  }

  private boolean hasNewsDue() {
    return passedUpTo < latest
        && (!isGathering
            || latest - passedUpTo >= MOST_EVENTS_PER_PASS
            || unsent.bytes() >= MOST_GATHERED_BYTES);
  }

  private void gatherAfterThisPass() {
    long nanos = isGathering ? 0 : fanOut.crowdWrites.spend(size);
    if (nanos > 0) {
      isGathering = true;
      loop.after(nanos, this::endGathering);
    }
  }

  private void endGathering() {
    isGathering = false;
    fanOut.serve(this);
  }

  private Pass beginPass() {
    boolean hasNews = hasNewsDue();
    List<Event> events = hasNews ? unsent.oldest(MOST_EVENTS_PER_PASS) : List.of();
    if (hasNews) {
      passedUpTo = events.size() == MOST_EVENTS_PER_PASS ? events.getLast().number : latest;
      gatherAfterThisPass();
    }
    var next =
        new Pass(
            hasNews ? seatArray() : behind.toArray(RoomMember[]::new),
            events,
            nextPage,
            loop.nanoTime());
    nextPage = null;
    needsCatchUp = false;
    return next;
  }

  private void visit(RoomMember seat) {
    boolean wasBehind = !behind.isEmpty() && behind.contains(seat);
    if (wasBehind) {
      offerMissed(seat);
    }
    for (Event event : pass.events) {
      offer(seat, event);
    }
    if (seat.next <= passedUpTo) {
      // What is kept has not been offered to a seat that has only now fallen behind.
      needsCatchUp |= behind.add(seat);
      if (wasBehind && seat.subscriber.isReady()) {
        pass.oldestWanted = Math.min(pass.oldestWanted, seat.next);
        if (seat.next > sweptTo) {
          pass.nextWantedInSweep = Math.min(pass.nextWantedInSweep, seat.next);
        }
      }
    } else if (wasBehind) {
      behind.remove(seat);
    }
  }

  private void offerMissed(RoomMember seat) {
    Page page = pass.page;
    if (page != null && seat.subscriber.isReady()) {
      // The page may be from a replica that has not applied the last deletion yet.
      long lastGone =
          Math.max(lastDeleted, page.first() > page.firstWanted() ? page.first() - 1 : 0);
      if (seat.next <= lastGone) {
        seat.next = lastGone + 1;
        seat.subscriber.reset(lastGone);
      }
      page.events().forEach(event -> offer(seat, event));
    }
    while (seat.subscriber.isReady() && recent.get(seat.next) != null) {
      offer(seat, recent.get(seat.next));
    }
  }

  private void endPass() {
    Pass ended = pass;
    pass = null;
    unsent.removeUpTo(passedUpTo);
    if (behind.isEmpty()) {
      recent.clear();
    } else {
      ended.events.forEach(recent::keep);
    }
    if (ended.page != null) {
      fetcher.release();
    }
    if (ended.oldestWanted != Long.MAX_VALUE && !fetcher.isBusy()) {
      if (ended.nextWantedInSweep <= sweepEnd) {
        sweptTo = ended.nextWantedInSweep;
      } else {
        sweptTo = ended.oldestWanted;
        sweepEnd = latest;
      }
      fetcher.fetchFrom(sweptTo);
    }
  }

  private void fetched(Page page) {
    nextPage = page;
    catchUp();
  }

  private void offer(RoomMember seat, Event event) {
    if (seat.next == event.number) {
      seat.next++;
      deliveries++;
      seat.subscriber.event(event);
    }
  }
}
