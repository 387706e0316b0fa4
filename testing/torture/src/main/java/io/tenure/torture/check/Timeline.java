package io.tenure.torture.check;

import io.tenure.torture.history.Answer;
import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Entry.Frame;
import io.tenure.torture.history.History;
import io.tenure.torture.history.Name;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A history as a person would read it. */
public final class Timeline {
  private static final long SECOND_MICROS = 1_000_000;
  private static final int OBJECTS_SHOWN = 5;

  private record Line(long atMicros, String text) {}

  private Timeline() {}

  /** The faults, between a line a second that tallies each edge's answers. */
  public static List<String> overview(History history) {
    List<Line> lines = new ArrayList<>();
    Map<Long, Map<String, Map<String, Integer>>> tallies = new TreeMap<>();
    for (Entry entry : history.entries()) {
      if (entry instanceof Call call) {
        tallies
            .computeIfAbsent(call.answeredMicros() / SECOND_MICROS + 1, _ -> new TreeMap<>())
            .computeIfAbsent(call.edge(), _ -> new TreeMap<>())
            .merge(label(call), 1, Integer::sum);
      } else if (!(entry instanceof Frame) && !isRoutine(entry)) {
        lines.add(new Line(entry.atMicros(), entry.line()));
      }
    }
    tallies.forEach(
        (second, tally) -> lines.add(new Line(second * SECOND_MICROS, second + " s " + tally)));
    return lines.stream().sorted(Comparator.comparingLong(Line::atMicros)).map(Line::text).toList();
  }

  /** For the first few objects in violations, all that happened to them, beside the faults. */
  public static Map<Name, List<String>> suspects(History history, Verdict verdict) {
    Map<Name, List<String>> timelines = new LinkedHashMap<>();
    verdict.violations().stream()
        .map(violation -> objectOf(violation.evidence().getLast()))
        .filter(name -> name != null)
        .distinct()
        .limit(OBJECTS_SHOWN)
        .forEach(name -> timelines.put(name, of(history, name)));
    return timelines;
  }

  private static List<String> of(History history, Name name) {
    return history.entries().stream()
        .filter(entry -> name.equals(objectOf(entry)) || entry instanceof Entry.Note)
        .map(Entry::line)
        .toList();
  }

  private static boolean isRoutine(Entry entry) {
    return entry instanceof Entry.Observation observation && observation.held();
  }

  private static String label(Call call) {
    Answer answer = call.answer();
    return answer.succeeded() ? (call.request().reads() ? "reads" : "writes") : answer.code();
  }

  private static Name objectOf(Entry entry) {
    return switch (entry) {
      case Call call -> call.request().object();
      case Frame frame -> frame.object();
      default -> null;
    };
  }
}
