package io.tenure.edge.rooms;

import io.tenure.cluster.GroupClient;
import io.tenure.edge.Event;
import io.tenure.flow.Limiter;
import io.tenure.flow.ReadQueue;
import io.tenure.wire.Events;
import io.tenure.wire.Question;
import io.tenure.wire.ReadEvents;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Gives each seat of a room every event once, in order. New events come from the owner. Whatever a
 * seat has missed, by joining late or through a failover, comes from storage.
 */
final class EventFeed {
  /** Storage ends a page with the event that passes this size. */
  private static final int PAGE_BYTES = 1 << 20;

  private final String object;
  private final GroupClient groupClient;
  private final ReadQueue fetches;
  private final Set<RoomMember> seats = new LinkedHashSet<>();
  private final Set<RoomMember> behind = new LinkedHashSet<>();

  /** New events, kept only while somebody is behind, who would otherwise chase them for ever. */
  private final RecentEvents recent;

  private int shard;
  private long latest;

  /** The events up to this one are deleted, though this edge or a replica may still have them. */
  private long lastDeleted;

  private boolean fetching;

  EventFeed(String object, GroupClient groupClient, Limiter keptByLane, ReadQueue fetches) {
    this.fetches = fetches;
    this.recent = new RecentEvents(keptByLane);
    this.object = object;
    this.groupClient = groupClient;
  }

  int size() {
    return seats.size();
  }

  boolean isEmpty() {
    return seats.isEmpty();
  }

  Collection<RoomMember> seats() {
    return seats;
  }

  /** The owner has said that the events up to this one are durable. */
  void reached(int shard, long number, long lastDeleted) {
    this.shard = shard;
    deletedUpTo(lastDeleted);
    if (number > latest) {
      latest = number;
      seats.stream().filter(seat -> seat.next <= latest).forEachOrdered(behind::add);
    }
  }

  private void deletedUpTo(long number) {
    if (number > lastDeleted) {
      lastDeleted = number;
      seats.forEach(seat -> seat.subscriber.deleted());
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
    seats.add(seat);
    seat.subscriber.joined(after);
    if (mustReload || skipped > after) {
      seat.subscriber.reset(skipped);
    }
    if (skipped < latest) {
      behind.add(seat);
    }
  }

  void remove(RoomMember seat) {
    seats.remove(seat);
    behind.remove(seat);
    if (behind.isEmpty()) {
      recent.clear();
    }
  }

  void publish(Events events) {
    if (events.getFollowsDeletion()) {
      deletedUpTo(events.getFirst() - 1);
    }
    for (Event event : unpack(events)) {
      latest = Math.max(latest, event.number);
      for (RoomMember seat : seats) {
        if (!offer(seat, event) && seat.next < event.number) {
          behind.add(seat);
        }
      }
      if (!behind.isEmpty()) {
        recent.keep(event);
      }
    }
    catchUp();
  }

  void catchUp() {
    long oldestWanted = Long.MAX_VALUE;
    for (RoomMember seat : behind) {
      while (seat.subscriber.isReady() && recent.get(seat.next) != null) {
        offer(seat, recent.get(seat.next));
      }
      if (seat.subscriber.isReady() && seat.next <= latest) {
        oldestWanted = Math.min(oldestWanted, seat.next);
      }
    }
    behind.removeIf(seat -> seat.next > latest);
    if (behind.isEmpty()) {
      recent.clear();
    } else if (oldestWanted != Long.MAX_VALUE && !fetching) {
      fetchFrom(oldestWanted, Limiter.SMALL_BYTES);
    }
  }

  /** Most gaps are small, so a fetch asks for a whole page only if a small one was not enough. */
  private void fetchFrom(long first, int mostBytes) {
    fetching = true;
    fetches.submit(mostBytes, this::keepsFetching, permit -> fetch(first, mostBytes, permit));
  }

  private boolean keepsFetching() {
    fetching = !behind.isEmpty();
    return fetching;
  }

  private void fetch(long first, int mostBytes, Limiter.Permit permit) {
    ReadEvents.Builder read = ReadEvents.newBuilder().setAfter(first - 1).setUpTo(latest);
    read.setMostBytes(mostBytes < PAGE_BYTES ? mostBytes : 0);
    groupClient.ask(
        shard,
        Question.newBuilder().setObject(object).setReadEvents(read),
        () -> {
          if (!keepsFetching()) {
            permit.release();
          }
          return fetching;
        },
        answer -> {
          if (answer.getEvents().getIsCutShort()) {
            fetchFrom(first, PAGE_BYTES);
          } else {
            fetched(first, answer.getEvents());
          }
          permit.release();
        });
  }

  private void fetched(long firstWanted, Events page) {
    fetching = false;
    List<Event> events = unpack(page);
    for (RoomMember seat : behind) {
      if (seat.subscriber.isReady()) {
        if (page.getFirst() > firstWanted && seat.next < page.getFirst()) {
          seat.next = page.getFirst();
          seat.subscriber.reset(seat.next - 1);
        }
        events.forEach(event -> offer(seat, event));
      }
    }
    catchUp();
  }

  private static boolean offer(RoomMember seat, Event event) {
    if (seat.next != event.number) {
      return false;
    }
    seat.next++;
    seat.subscriber.event(event);
    return true;
  }

  private static List<Event> unpack(Events events) {
    List<Event> unpacked = new ArrayList<>(events.getDataCount());
    for (int i = 0; i < events.getDataCount(); i++) {
      unpacked.add(new Event(events.getFirst() + i, events.getData(i)));
    }
    return unpacked;
  }
}
