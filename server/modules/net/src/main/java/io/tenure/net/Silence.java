package io.tenure.net;

/**
 * How long a connection has been quiet. It counts ticks of a second, not time, so that a process
 * which was itself frozen does not wake up and blame its peers.
 */
final class Silence {
  static final int TICKS_WHEN_UNUSED = 120;

  private static final int TICKS_FOR_HELLO = 3;

  /**
   * A seed may have a thousand hellos to answer, and whoever dials again only lengthens its queue.
   */
  private static final int TICKS_FOR_HELLO_WHILE_JOINING = 15;

  private static final int TICKS_WHEN_IDLE = 10;
  private static final int TICKS_AFTER_SENDING = 2;
  private static final int TICKS_FOR_ANSWER = 3;

  private static final int TICKS_OF_ONLY_LISTENING = 2;

  private final int ticksWhenUnused;
  private int silentTicks;
  private int unansweredTicks = -1;
  private int unusedTicks;
  private int hostInUseTicksLeft;
  private boolean sentSinceHeard;

  /** In how many ticks in a row something has come, while nothing was sent. */
  private int listeningTicks;

  Silence(int ticksWhenUnused) {
    this.ticksWhenUnused = ticksWhenUnused;
  }

  /** Anything at all has come from the peer. */
  void heard() {
    silentTicks = 0;
    unansweredTicks = -1;
    sentSinceHeard = false;
  }

  /** A message for a mailbox has gone one way or the other. */
  void used() {
    unusedTicks = 0;
  }

  void heardFromHost() {
    hostInUseTicksLeft = ticksWhenUnused;
  }

  void sent() {
    sentSinceHeard = true;
    listeningTicks = 0;
    used();
  }

  /** The peer has been sent something that it must answer. */
  void asked() {
    unansweredTicks = Math.max(unansweredTicks, 0);
  }

  void tick() {
    listeningTicks = silentTicks == 0 ? listeningTicks + 1 : 0;
    silentTicks++;
    unusedTicks++;
    hostInUseTicksLeft = Math.max(hostInUseTicksLeft - 1, 0);
    if (unansweredTicks >= 0) {
      unansweredTicks++;
    }
  }

  boolean isTooLongForHello(boolean isJoining) {
    return silentTicks >= (isJoining ? TICKS_FOR_HELLO_WHILE_JOINING : TICKS_FOR_HELLO);
  }

  /**
   * A connection that has said farewell sends nothing, but it is not idle: the link's messages wait
   * for its end.
   */
  boolean callsForQuestion(boolean isParting) {
    return unansweredTicks < 0
        && silentTicks >= (sentSinceHeard || isParting ? TICKS_AFTER_SENDING : TICKS_WHEN_IDLE);
  }

  /**
   * Whether to send a sign of life unasked, which then counts as sent. A peer that keeps sending
   * cannot ask for one in time, because its question would wait behind its own backlog.
   */
  boolean takeTurnToAcknowledge() {
    boolean isDue = listeningTicks >= TICKS_OF_ONLY_LISTENING;
    listeningTicks = isDue ? 0 : listeningTicks;
    return isDue;
  }

  /** Nothing has come for a whole tick, and perhaps for longer. */
  boolean isQuiet() {
    return silentTicks > 1;
  }

  /** Nothing has gone either way lately, so the kernel has no news of the connection. */
  boolean isIdle() {
    return isQuiet() && !sentSinceHeard && unansweredTicks < 0;
  }

  /** The answer has taken longer than any distance explains. */
  boolean isOverdue() {
    return unansweredTicks > 0;
  }

  boolean meansDeath() {
    return unansweredTicks >= TICKS_FOR_ANSWER;
  }

  boolean isHostInUse() {
    return hostInUseTicksLeft > 0;
  }

  boolean isLongUnused() {
    return unusedTicks >= ticksWhenUnused;
  }
}
