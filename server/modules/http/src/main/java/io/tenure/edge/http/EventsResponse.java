package io.tenure.edge.http;

import io.tenure.edge.Event;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.payload.ServerSentEvents;
import io.tenure.payload.ServerSentEvents.EventId;

/**
 * A response whose body is the object's events. It gets them as a socket does, and so stays open
 * through a failover. Where a socket would be closed, it ends, and an {@code EventSource} resumes.
 */
final class EventsResponse extends StreamedResponse {
  private final Lane edge;
  private final EventId after;
  private final SocketSession session;
  private boolean wasBehind;

  EventsResponse(
      HttpConnection client,
      EncodedResponse head,
      boolean isHttp10,
      Lane edge,
      EventId after,
      SocketSession session) {
    super(client, head, isHttp10);
    this.edge = edge;
    this.after = after;
    this.session = session;
  }

  @Override
  public boolean resumesAnotherHistory() {
    return edge.isAnotherHistory(after.generation());
  }

  @Override
  public void joined(long number) {
    write(ServerSentEvents.start(after));
    if (!hasLeft()) {
      session.begin(this::end);
    }
  }

  @Override
  public void event(Event event) {
    if (!hasLeft()) {
      write(ServerSentEvents.event(EventId.of(event.number, edge.generation()), event.json));
      wasBehind |= !isReady();
    }
  }

  @Override
  public void reset(long number) {
    write(ServerSentEvents.reset(EventId.of(number, edge.generation())));
  }

  @Override
  void sent(int bytes) {
    if (wasBehind && isReady()) {
      wasBehind = false;
      channel.eventLoop().execute(seat()::resume);
    }
  }

  @Override
  void tick() {
    if (hasBegun() && isReady()) {
      write(ServerSentEvents.KEEP_ALIVE);
    }
  }

  @Override
  void leaving() {
    session.end();
  }

  @Override
  void drain() {
    end();
  }

  @Override
  public void refused(Result why) {
    fail(why);
  }

  @Override
  public void stranded() {
    end();
  }
}
