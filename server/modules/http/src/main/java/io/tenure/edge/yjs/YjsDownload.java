package io.tenure.edge.yjs;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.util.concurrent.EventExecutor;
import io.tenure.edge.Code;
import io.tenure.edge.Event;
import io.tenure.edge.Result;
import io.tenure.edge.http.SocketWriter;
import io.tenure.yjs.JoinedPages;
import io.tenure.yjs.MalformedException;
import io.tenure.yjs.Messages;
import io.tenure.yjs.Yjs;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;

/**
 * Sends a Yjs document, and then its updates, to one client.
 *
 * <p>Yjs tidies up after every update that it applies, and sends that back as an edit. Given half a
 * document, it deletes formatting that looks unused. So the client is only ever taken from one
 * whole state of the document to a later one: the pages are joined here and sent as one message,
 * and no update overtakes it. An update that is too large for an event is loaded in the same way.
 */
final class YjsDownload {
  private enum Phase {
    /** The client has not asked for the document. When it does, that will cover every event. */
    UNASKED,
    /** The first page is on its way, and for most documents it is the only one. */
    FIRST_PAGE,
    /** The document is large, so it waits in the {@link YjsLoadQueue}. */
    QUEUED,
    JOINING,
    /** The message goes out in fragments, and nothing else may come between them. */
    SENDING,
    /** Events are passed on as they come. */
    LIVE,
    ENDED
  }

  private static final int FRAGMENT_BYTES = 64 << 10;
  private static final int MOST_UNQUEUED_JSON_BYTES = 1 << 20;
  private static final int MOST_HELD_EVENT_BYTES = 4 << 20;
  private static final int EVENT_OVERHEAD_BYTES = 100;

  /** Writers can append chunks as fast as they are read, and others wait in the queue. */
  private static final long MOST_JOINING_NANOS = SECONDS.toNanos(60);

  /** No larger event is a {@link Messages#notice}. */
  private static final int MOST_NOTICE_JSON_BYTES = 18;

  private static final byte[] EMPTY_STATE = {0};

  final YjsMemory memory;
  private final YjsSocket socket;
  private final EventExecutor loop;
  private final YjsLoadQueue queue;
  private final Runnable join = this::join;

  /** Those that have come since the latest page was asked for, and which it may therefore lack. */
  private final Queue<Event> heldEvents = new ArrayDeque<>();

  private long heldEventBytes;
  private Phase phase = Phase.UNASKED;

  /** Null unless it is a handshake that is being answered. */
  private byte[] clientState;

  private long firstChunk;
  private long joiningSinceNanos;
  private ReadingPace pace;
  private JoinedPages pages;
  private ByteString message = ByteString.EMPTY;
  private int sentBytes;

  /** The question for what the client has, if that has to follow the message. Otherwise null. */
  private ByteString lateQuestion;

  YjsDownload(YjsSocket socket, EventExecutor loop, YjsLoadQueue queue) {
    this.socket = socket;
    this.loop = loop;
    this.queue = queue;
    this.memory =
        new YjsMemory(queue.holdings, socket.job, () -> fail("this edge is short of memory"));
  }

  boolean isLive() {
    return phase == Phase.LIVE;
  }

  boolean isInMidMessage() {
    return phase == Phase.SENDING;
  }

  /** A client that asks again during a load is about to be up to date in any case. */
  void answerHandshake(ByteString state) {
    if (phase == Phase.UNASKED || phase == Phase.LIVE) {
      clientState = state.toByteArray();
      load(0);
    }
  }

  void deliver(Event event) {
    switch (phase) {
      case UNASKED, QUEUED, ENDED -> {}
      case FIRST_PAGE, JOINING, SENDING -> hold(event);
      case LIVE -> passOn(event);
    }
  }

  /** Sends as much of the message as the client has room for. */
  void sendMore() {
    SocketWriter writer = socket.writer();
    while (phase == Phase.SENDING && writer.isReady()) {
      queue.hasRead(memory, socket.object());
      int from = sentBytes;
      sentBytes = Math.min(from + FRAGMENT_BYTES, message.size());
      pace.sent(sentBytes, loop.ticker().nanoTime());
      boolean isLast = sentBytes == message.size();
      writer.writeAnySize(
          SocketWriter.binaryFragment(message.substring(from, sentBytes), from == 0, isLast));
      if (isLast && phase == Phase.SENDING) {
        goLive();
      }
    }
  }

  /** The socket is closing. */
  void end() {
    phase = Phase.ENDED;
    queue.forget(memory);
    queue.remove(join);
    clientState = null;
    pages = null;
    lateQuestion = null;
    message = ByteString.EMPTY;
    dropHeldEvents();
  }

  boolean isOnSchedule() {
    return phase == Phase.JOINING
        || (phase == Phase.SENDING && pace.isOnSchedule(loop.ticker().nanoTime()));
  }

  private void passOn(Event event) {
    try {
      noticeIn(event)
          .ifPresentOrElse(
              this::load,
              () -> socket.writer().writeAnySize(event.encodedBy(YjsDownload::frameOf)));
    } catch (MalformedException _) {
      socket.close(Code.OBJECT_FAILED, "the document's host sent a malformed update");
    }
  }

  private void load(long chunk) {
    phase = Phase.FIRST_PAGE;
    firstChunk = chunk;
    askForPage(chunk);
  }

  private void join() {
    phase = Phase.JOINING;
    joiningSinceNanos = loop.ticker().nanoTime();
    pages = new JoinedPages();
    askForPage(firstChunk);
  }

  private void askForPage(long chunk) {
    dropHeldEvents();
    // Later, because this may be within the delivery of an event.
    loop.execute(
        () -> {
          if (phase != Phase.ENDED) {
            byte[] state = clientState == null ? EMPTY_STATE : clientState;
            socket.call("since", Map.of("state", state, "chunk", chunk), this::takePage);
          }
        });
  }

  private void takePage(Result result) {
    if (phase == Phase.ENDED) {
      return;
    }
    if (result.code() != Code.OK) {
      socket.close(result);
      return;
    }
    if (phase == Phase.FIRST_PAGE && result.value().size() > MOST_UNQUEUED_JSON_BYTES) {
      waitInQueue();
      return;
    }
    try {
      take(YjsPayloads.page(result.value()).orElseThrow(() -> new MalformedException("no page")));
    } catch (MalformedException _) {
      socket.close(Code.OBJECT_FAILED, "the document's host sent a malformed page");
    }
  }

  private void take(Yjs.Page page) {
    socket.restsOn(page.life());
    if (phase == Phase.ENDED) {
      return;
    }
    ByteString update = UnsafeByteOperations.unsafeWrap(page.update());
    if (page.next() == null) {
      send(phase == Phase.JOINING ? pages.finish(update) : update, page.state());
    } else if (phase == Phase.FIRST_PAGE) {
      waitInQueue();
    } else if (loop.ticker().nanoTime() - joiningSinceNanos > MOST_JOINING_NANOS) {
      fail("the document took too long to read");
    } else {
      pages.add(update);
      askForPage(page.next());
    }
  }

  /** The first page is read again later, so that those who wait hold nothing. */
  private void waitInQueue() {
    phase = Phase.QUEUED;
    queue.add(join, socket.object());
    dropHeldEvents();
  }

  private void send(ByteString update, byte[] documentState) {
    queue.remove(join);
    pages = null;
    boolean isHandshake = clientState != null;
    clientState = null;
    message =
        Messages.of(isHandshake ? Messages.Kind.MISSING_UPDATES : Messages.Kind.UPDATE, update);
    sentBytes = 0;
    ByteString question = isHandshake ? Messages.of(Messages.Kind.STATE, documentState) : null;
    // A follower is refused for any insertion after its answer. Until it has the document, such an
    // insertion may be its cached copy of the room.
    lateQuestion = socket.caller().getReadOnly() ? question : null;
    // Either one also gives the client its full patience for the long message that follows.
    socket.send(isHandshake && lateQuestion == null ? question : Messages.KEEP_ALIVE);
    if (phase != Phase.ENDED) {
      phase = Phase.SENDING;
      pace = new ReadingPace(message.size(), loop.ticker().nanoTime());
      queue.hasRead(memory, socket.object());
      sendMore();
      count();
    }
  }

  private void goLive() {
    phase = Phase.LIVE;
    queue.forget(memory);
    message = ByteString.EMPTY;
    if (lateQuestion != null) {
      socket.send(lateQuestion);
      lateQuestion = null;
    }
    while (phase == Phase.LIVE && !heldEvents.isEmpty()) {
      deliver(heldEvents.remove());
    }
    dropHeldEvents();
    socket.showPeers();
  }

  private void hold(Event event) {
    heldEvents.add(event);
    // The event may keep its frame too, for the room's other sockets.
    heldEventBytes += 2L * event.json.size() + EVENT_OVERHEAD_BYTES;
    if (heldEventBytes > 2 * MOST_HELD_EVENT_BYTES) {
      fail("reading too slowly");
    } else {
      count();
    }
  }

  private void dropHeldEvents() {
    heldEvents.clear();
    heldEventBytes = 0;
    count();
  }

  private void count() {
    long stateBytes = clientState == null ? 0 : clientState.length;
    stateBytes += lateQuestion == null ? 0 : lateQuestion.size();
    long pageBytes = pages == null ? 0 : pages.heldBytes();
    memory.set(heldEventBytes + stateBytes + pageBytes + message.size());
  }

  private void fail(String reason) {
    socket.close(Code.OVERLOADED, reason);
  }

  private static OptionalLong noticeIn(Event event) {
    return event.json.size() > MOST_NOTICE_JSON_BYTES
        ? OptionalLong.empty()
        : Messages.noticeIn(updateIn(event));
  }

  private static ByteBuffer frameOf(Event event) {
    return SocketWriter.binaryFrame(Messages.of(Messages.Kind.UPDATE, updateIn(event)));
  }

  private static byte[] updateIn(Event event) {
    return YjsPayloads.update(event.json).orElseThrow(() -> new MalformedException("no update"));
  }
}
