package io.tenure.host.usage;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds the objects that have been getting most of their calls from one other region.
 *
 * <p>Time is cut into short windows. An object's <em>streak</em> begins with a call from another
 * region, and goes on while that region makes three quarters of the calls in every window that has
 * any. A streak is reported once it is long enough and has enough calls to repay a move, and again
 * whenever its length has doubled. Only so many objects are watched at a time, and one that is
 * seldom called soon makes room for another.
 */
final class RemoteCallers {
  static final int WINDOW_SECONDS = 3;
  static final int MOST_WATCHED = 8192;

  private static final int FIRST_REPORT_WINDOWS = 5;

  /** A move keeps callers waiting for about this many round trips, and saves one on each call. */
  private static final int CALLS_TO_REPAY = 20;

  private static final int LONGEST_PAUSE_WINDOWS = 20;

  /** An object that is still here after so long may not move, and so makes room for another. */
  private static final int LONGEST_STREAK_WINDOWS = 400;

  private static final class Streak {
    final String region;
    int calls;
    int otherCalls;

    /** In the windows that have ended: the region's calls less the others. */
    long lead;

    int windows;
    int silentWindows;
    int reportAtWindows = FIRST_REPORT_WINDOWS;

    Streak(String region) {
      this.region = region;
    }

    /** Returns whether the streak is over. */
    boolean endWindow() {
      if (calls + otherCalls == 0) {
        return ++silentWindows > Math.min(lead, LONGEST_PAUSE_WINDOWS);
      } else if (calls < 3 * otherCalls) {
        return true;
      }
      lead += calls - otherCalls;
      calls = 0;
      otherCalls = 0;
      silentWindows = 0;
      return ++windows > LONGEST_STREAK_WINDOWS;
    }

    boolean wasReported() {
      return reportAtWindows > FIRST_REPORT_WINDOWS;
    }
  }

  private final Map<String, Streak> streaks = new HashMap<>();

  void countAtHome(String object) {
    Streak streak = streaks.get(object);
    if (streak != null) {
      streak.otherCalls++;
    }
  }

  /** Returns the streak's length in seconds if it is to be reported now, and otherwise 0. */
  int countFrom(String region, String object) {
    Streak streak = streaks.get(object);
    if (streak == null && streaks.size() >= MOST_WATCHED) {
      return 0;
    } else if (streak == null) {
      streak = new Streak(region);
      streaks.put(object, streak);
    } else if (!streak.region.equals(region)) {
      streak.otherCalls++;
      return 0;
    }
    streak.calls++;
    if (streak.windows < streak.reportAtWindows || streak.lead < CALLS_TO_REPAY) {
      return 0;
    }
    while (streak.reportAtWindows <= streak.windows) {
      streak.reportAtWindows *= 2;
    }
    return streak.windows * WINDOW_SECONDS;
  }

  /** When room is short, the objects that have had their chance to move give way. */
  void endWindow() {
    boolean isFull = streaks.size() >= MOST_WATCHED;
    long reported = isFull ? streaks.values().stream().filter(Streak::wasReported).count() : 0;
    boolean dropsReported = reported > MOST_WATCHED / 2;
    streaks.values().removeIf(it -> it.endWindow() || (dropsReported && it.wasReported()));
  }

  void clear() {
    streaks.clear();
  }
}
