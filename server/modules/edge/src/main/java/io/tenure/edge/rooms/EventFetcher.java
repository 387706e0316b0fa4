package io.tenure.edge.rooms;

import io.tenure.cluster.GroupClient;
import io.tenure.edge.Event;
import io.tenure.flow.Limiter;
import io.tenure.flow.ReadQueue;
import io.tenure.wire.Question;
import io.tenure.wire.ReadEvents;
import io.tenure.wire.StoredEvents;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Reads a room's missed events from storage, one page at a time. */
final class EventFetcher {
  /** Storage ends a page with the event that passes this size. */
  private static final int PAGE_BYTES = 1 << 20;

  /** It begins after {@code firstWanted} if the events before {@code first} are no longer kept. */
  record Page(long firstWanted, long first, List<Event> events) {}

  private final String object;
  private final GroupClient groupClient;
  private final ReadQueue fetches;
  private final BooleanSupplier isWanted;
  private final Consumer<Page> onPage;
  private int shard;
  private long latest;

  /** From when a page is asked for until it is {@link #release released}. */
  private boolean isBusy;

  /** The room that the page takes, from its arrival on. */
  private Limiter.Permit held;

  EventFetcher(
      String object,
      GroupClient groupClient,
      ReadQueue fetches,
      BooleanSupplier isWanted,
      Consumer<Page> onPage) {
    this.object = object;
    this.groupClient = groupClient;
    this.fetches = fetches;
    this.isWanted = isWanted;
    this.onPage = onPage;
  }

  /** Says which shard has the object's events, and how far they go. */
  void locate(int shard, long latest) {
    this.shard = shard;
    this.latest = latest;
  }

  /** Most gaps are small, so it asks for a whole page only if a small one was not enough. */
  void fetchFrom(long first) {
    submit(first, Limiter.SMALL_BYTES);
  }

  /** While it is, no further page may be fetched. */
  boolean isBusy() {
    return isBusy;
  }

  /** The page has been handed out. */
  void release() {
    isBusy = false;
    held.release();
  }

  private void submit(long first, int mostBytes) {
    isBusy = true;
    fetches.submit(mostBytes, this::keepsFetching, permit -> fetch(first, mostBytes, permit));
  }

  private boolean keepsFetching() {
    isBusy = isWanted.getAsBoolean();
    return isBusy;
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
          return isBusy;
        },
        answer -> {
          StoredEvents events = answer.getEvents();
          if (events.getIsCutShort()) {
            submit(first, PAGE_BYTES);
            permit.release();
          } else {
            held = permit;
            onPage.accept(
                new Page(
                    first,
                    events.getFirst(),
                    Event.allOf(events.getFirst(), events.getDataList())));
          }
        });
  }
}
