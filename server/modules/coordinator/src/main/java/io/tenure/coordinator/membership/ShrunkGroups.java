package io.tenure.coordinator.membership;

import io.tenure.wire.Report;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The groups whose leaders report that they have only two voters. Such a group needs both of them
 * for everything, so neither may be moved or removed until it has a third again.
 */
public final class ShrunkGroups {
  private final Map<Integer, List<String>> voters = new HashMap<>();
  private final Set<Integer> reported = new HashSet<>();

  public ShrunkGroups(Census census) {
    for (Report report : census.reports()) {
      if (census.isAlive(report.getNode().getId())) {
        report.getLedList().forEach(led -> reported.add(led.getGroup()));
        report.getLedList().stream()
            .filter(ShrunkGroups::isShrunk)
            .forEach(led -> voters.put(led.getGroup(), led.getVotersList()));
      }
    }
  }

  public static boolean isShrunk(Report.Led led) {
    return led.getVotersCount() == 2;
  }

  /** Only a leader can say who votes, and a group of two has none once either of them is down. */
  public boolean areVotersKnown(int group) {
    return reported.contains(group);
  }

  /** Empty unless the group is known to have only two. */
  public List<String> votersOf(int group) {
    return voters.getOrDefault(group, List.of());
  }
}
