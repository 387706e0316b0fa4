package io.tenure.runtime;

import java.util.Set;

/**
 * Decides which of an instance's timers may write. A token that may only read must cause no write,
 * so a timer that its message sets may only use raw sockets, as the message itself.
 *
 * <p>But a library has one timer for everybody's messages, and a writer's edit in its fields must
 * be saved. So every timer that waits while a writer has a turn may <em>carry edits</em>. It may
 * write, and so may a reader's timer that is set beside it, or in place of one that may write.
 */
final class TimerRights {
  /** A reader can cause these turns too, by joining or leaving. */
  private static final Set<String> OF_ANY_SOCKET =
      Set.of(
          ObjectType.CONNECT_HOOK,
          ObjectType.RAW_CONNECT_HOOK,
          ObjectType.SOCKET_CLOSE_HOOK,
          ObjectType.PRESENCE_HOOK);

  /** What a timer has had from the start. Timers are numbered in the order of their setting. */
  record Right(long number, boolean mayWrite) {}

  private long lastNumber;

  /** The timers up to these numbers may write, and may carry edits. */
  private long writingThrough;

  private long carryingThrough;

  /** How many of the waiting timers may carry edits. */
  private int carrying;

  /** Those of the running turn: whether its timers may write, and whether it hands edits on. */
  private boolean grantsWrites;

  private boolean bringsEdits;
  private boolean passesEditsOn;

  void beginTurn(String method, Arguments arguments, boolean isReadOnly) {
    boolean isReaders = arguments.reading() == Arguments.Reading.RAW_FROM_READER;
    grantsWrites = !isReaders || carrying > 0;
    bringsEdits =
        !isReaders
            && !isReadOnly
            && !method.equals(ObjectType.TIMER)
            && !OF_ANY_SOCKET.contains(method);
    passesEditsOn = false;
  }

  /** The running turn is that of this timer. Returns whether it may write. */
  boolean beginTurnOf(Right timer) {
    grantsWrites = mayWrite(timer);
    passesEditsOn = timer.number <= carryingThrough;
    return grantsWrites;
  }

  void endTurn(int waitingTimers) {
    if (bringsEdits) {
      carryingThrough = lastNumber;
      carrying = waitingTimers;
    }
    if (bringsEdits || passesEditsOn) {
      writingThrough = lastNumber;
    }
  }

  Right grant(boolean isConstructors) {
    return new Right(++lastNumber, grantsWrites || isConstructors);
  }

  void takeBack(Right timer) {
    grantsWrites |= mayWrite(timer);
    carrying -= timer.number <= carryingThrough ? 1 : 0;
  }

  private boolean mayWrite(Right timer) {
    return timer.mayWrite || timer.number <= writingThrough;
  }
}
