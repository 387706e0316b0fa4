package io.tenure.runtime;

import java.util.Set;

/**
 * Decides which of an instance's timers may write. A token that may only read must cause no write,
 * so a timer that its message sets may only use raw sockets, as the message itself.
 *
 * <p>But a library has one timer for everybody's messages, and a writer's edit in its fields must
 * be saved. So every timer that waits while a writer has a turn may <em>carry edits</em>, and so
 * may a reader's timer that is set beside such a one. They may write, as may a timer that is set in
 * place of one that may.
 */
final class TimerRights {
  /** A reader can cause these turns too, by joining or leaving. */
  private static final Set<String> OF_ANY_SOCKET =
      Set.of(
          ObjectType.CONNECT_HOOK,
          ObjectType.RAW_CONNECT_HOOK,
          ObjectType.SOCKET_CLOSE_HOOK,
          ObjectType.PRESENCE_HOOK);

  /** What all timers of one turn get, whether it sets them before it clears another, or after. */
  private static final class Grant {
    boolean mayWrite;
    boolean carriesEdits;
  }

  /** Timers are numbered in the order of their setting. */
  record Right(long number, boolean isConstructors, Grant grant) {}

  private long lastNumber;

  /** The timers up to these numbers may write, and may carry edits. */
  private long writingThrough;

  private long carryingThrough;

  /** How many of the waiting timers may carry edits. */
  private int carrying;

  /** Those of the running turn: what its timers get, and whether it hands edits on. */
  private Grant grant = new Grant();

  private boolean bringsEdits;
  private boolean passesEditsOn;

  void beginTurn(String method, Arguments arguments, boolean isReadOnly) {
    boolean isReaders = arguments.reading() == Arguments.Reading.RAW_FROM_READER;
    grant = new Grant();
    grant.carriesEdits = isReaders && carrying > 0;
    grant.mayWrite = !isReaders || grant.carriesEdits;
    bringsEdits =
        !isReaders
            && !isReadOnly
            && !method.equals(ObjectType.TIMER)
            && !OF_ANY_SOCKET.contains(method);
    passesEditsOn = false;
  }

  /** The running turn is that of this timer. Returns whether it may write. */
  boolean beginTurnOf(Right timer) {
    grant.mayWrite = mayWrite(timer);
    passesEditsOn = carriesEdits(timer);
    return grant.mayWrite;
  }

  void endTurn(int waitingTimers) {
    grant = new Grant();
    if (bringsEdits) {
      carryingThrough = lastNumber;
      carrying = waitingTimers;
    }
    if (bringsEdits || passesEditsOn) {
      writingThrough = lastNumber;
    }
  }

  Right grant(boolean isConstructors) {
    carrying += grant.carriesEdits ? 1 : 0;
    return new Right(++lastNumber, isConstructors, grant);
  }

  void takeBack(Right timer) {
    grant.mayWrite |= mayWrite(timer);
    carrying -= carriesEdits(timer) ? 1 : 0;
  }

  private boolean mayWrite(Right timer) {
    return timer.grant.mayWrite || timer.isConstructors || timer.number <= writingThrough;
  }

  private boolean carriesEdits(Right timer) {
    return timer.grant.carriesEdits || timer.number <= carryingThrough;
  }
}
