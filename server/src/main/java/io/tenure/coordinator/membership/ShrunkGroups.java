package io.tenure.coordinator.membership;

import io.tenure.wire.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The groups whose leaders report that they have only two voters. Such a group needs both of them
 * for everything, so neither may be moved or removed until it has a third again.
 */
public final class ShrunkGroups {
  private final Map<Integer, List<String>> voters = new HashMap<>();

  public ShrunkGroups(Census census) {
    for (Report report : census.reports()) {
      if (census.isAlive(report.getNode().getId())) {
        report.getLedList().stream()
            .filter(ShrunkGroups::isShrunk)
            .forEach(led -> voters.put(led.getGroup(), led.getVotersList()));
      }
    }
  }

  public static boolean isShrunk(Report.Led led) {
    return led.getVotersCount() == 2;
  }

  /** Empty unless the group has only two. */
  public List<String> votersOf(int group) {
    return voters.getOrDefault(group, List.of());
  }
}
