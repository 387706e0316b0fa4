package io.tenure.host.rooms;

import com.google.protobuf.ByteString;
import io.tenure.api.Json;
import io.tenure.host.reply.Replies;
import io.tenure.host.turn.RawSocketRows;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.loop.Loop;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.wire.Call;
import io.tenure.wire.RawCalls;
import io.tenure.wire.Reply;
import io.tenure.wire.SocketIds;
import io.tenure.wire.StateKeys;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Function;

/**
 * Tells an object of each raw socket that has closed, in a turn that also removes the socket's
 * rows. So it takes effect once, on whichever owner. One such turn is queued at a time, so a room
 * that empties cannot crowd out calls.
 */
final class RawCloseHook {
  private static final int ROWS_PER_LOOK = 1000;

  private record HookArguments(String socket, int code, String reason) {}

  private final RoomOwner activation;
  private final Loop loop;
  private final Function<Turn, RawSocketRows> rows;
  private final SequencedSet<Long> closed = new LinkedHashSet<>();

  /** Where the search for sockets whose streams have ended goes on, or null. */
  private ByteString lookFrom;

  private boolean isQueued;

  RawCloseHook(RoomOwner activation, Function<Turn, RawSocketRows> rows) {
    this.activation = activation;
    this.loop = activation.tenancy().context().loop();
    this.rows = rows;
  }

  boolean isBusy() {
    return isQueued;
  }

  void add(long socket) {
    closed.add(socket);
    goOnAfter(0);
  }

  void lookAtAllSockets() {
    lookFrom = StateKeys.RAW_SOCKET;
    goOnAfter(0);
  }

  /** Never at once, since the object may be in the middle of a commit. */
  private void goOnAfter(long pauseNanos) {
    if (!isQueued && (lookFrom != null || !closed.isEmpty())) {
      isQueued = true;
      loop.after(pauseNanos, this::queueNext);
    }
  }

  private void queueNext() {
    if (closed.isEmpty()) {
      Chore.run(activation, () -> true, this::look);
    } else if (!activation.isClosed()) {
      var telling = new Telling(closed.getFirst());
      Call.Builder call = Call.newBuilder().setMethod(ObjectType.SOCKET_CLOSE_HOOK);
      activation.enqueue(
          call.setObject(activation.object()).build(), telling, _ -> telling.replied());
    }
  }

  private void look(Turn turn) {
    lookFrom = rows.apply(turn).findClosed(lookFrom, ROWS_PER_LOOK, closed::add);
    isQueued = false;
    goOnAfter(0);
  }

  private final class Telling implements TurnPlan {
    private final long socket;
    private RawCalls.Closing why;
    private boolean hasNewIds;
    private boolean isOver;

    Telling(long socket) {
      this.socket = socket;
    }

    @Override
    public Reply.Builder prepare(Turn turn) {
      why = rows.apply(turn).closingOf(socket);
      hasNewIds = why != null && rows.apply(turn).hasNewIds(socket);
      if (why != null && activation.type().hasHook(ObjectType.SOCKET_CLOSE_HOOK)) {
        return null;
      }
      end(turn);
      return Replies.ok();
    }

    @Override
    public void record(Turn turn, Outcome outcome, Reply.Builder reply) {
      end(turn);
    }

    /** The next need not wait until this one is saved. */
    private void end(Turn turn) {
      if (why != null) {
        rows.apply(turn).remove(socket, hasNewIds);
      }
      closed.remove(socket);
      isOver = true;
      isQueued = false;
      goOnAfter(0);
    }

    /** Others go first, since this one may keep waiting for another object. */
    void replied() {
      if (!isOver) {
        closed.addLast(socket);
        isQueued = false;
        goOnAfter(Chore.PAUSE_NANOS);
      }
    }

    @Override
    public Arguments arguments() {
      var given = new HookArguments(SocketIds.format(socket), why.code(), why.reason());
      return new Arguments(
          ByteString.copyFromUtf8(Json.of(given).toString()), /* fromQuery= */ false);
    }

    @Override
    public boolean isOverAfter(Outcome outcome) {
      return isOver;
    }

    @Override
    public String callKey() {
      return "raw close " + SocketIds.format(socket);
    }

    @Override
    public boolean hasNewIds(boolean ifUndecided) {
      return hasNewIds;
    }

    @Override
    public boolean hasChainedKeys() {
      return true;
    }
  }
}
