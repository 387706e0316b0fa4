package io.tenure.bench.plot;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tenure.bench.plot.Panel.Curve;
import io.tenure.bench.plot.Svg.Point;
import io.tenure.bench.report.Kind;
import io.tenure.bench.report.Report;
import io.tenure.bench.report.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** The two pictures. */
public final class Plots {
  private static final int WIDTH = 900;
  private static final int PANEL_HEIGHT = 290;
  private static final int LEGEND_HEIGHT = 55;
  // These stay apart for readers who cannot tell red from green.
  private static final List<String> COLOURS =
      List.of("#d55e00", "#0072b2", "#009e73", "#cc79a7", "#e69f00", "#555555");

  private Plots() {}

  public static String againstLoad(List<Version> versions) {
    List<Panel> panels = new ArrayList<>();
    for (double percent : new double[] {50, 99, 99.9}) {
      panels.add(
          new Panel(
              "Warm write, p%s above the floor, ms".formatted(Axis.label(percent)),
              true,
              byLoad(
                  versions, run -> run.tally().excess(Kind.WARM_WRITE).percentileMillis(percent))));
    }
    panels.add(new Panel("Answered a second", false, byLoad(versions, Report::achievedRate)));
    String note = "A dot is a run, and the line follows the median. A cross: too many failed.";
    return draw(versions, note, panels, 2, "requests a second", List.of());
  }

  public static String overTime(List<Version> versions) {
    List<Curve> p99s =
        bySecond(versions, (timeline, second) -> timeline.warmWrites(second).percentileMillis(99));
    List<Panel> panels =
        List.of(
            new Panel(
                "Goodput: requests answered a second",
                false,
                bySecond(versions, Timeline::goodput)),
            new Panel("Warm write, p99 above the floor, ms", true, p99s));
    String note = "A line is a run. A cross: too many failed.";
    List<Mark> marks = Mark.faultsOf(versions.stream().flatMap(it -> it.runs().stream()).toList());
    return draw(versions, note, panels, 1, "seconds since the warm-up began", marks);
  }

  private static List<Curve> byLoad(List<Version> versions, ToDoubleFunction<Report> value) {
    List<Curve> curves = new ArrayList<>();
    for (Version version : versions) {
      List<Point> dots =
          version.runs().stream()
              .map(run -> new Point(run.load(), value.applyAsDouble(run)))
              .sorted(Comparator.comparingDouble(Point::y))
              .toList();
      // Of two in the middle, the higher.
      List<Point> medians =
          dots.stream().collect(groupingBy(Point::x, TreeMap::new, toList())).values().stream()
              .map(runs -> runs.get(runs.size() / 2))
              .toList();
      curves.add(new Curve(colour(curves.size()), medians, dots));
    }
    return curves;
  }

  private static List<Curve> bySecond(
      List<Version> versions, ToDoubleBiFunction<Timeline, Integer> value) {
    List<Curve> curves = new ArrayList<>();
    for (int index = 0; index < versions.size(); index++) {
      for (Report run : versions.get(index).runs()) {
        Timeline timeline = run.tally().timeline();
        List<Point> line =
            IntStream.range(0, timeline.secondsOfSending())
                .mapToObj(second -> new Point(second, value.applyAsDouble(timeline, second)))
                .toList();
        List<Point> failed = line.stream().filter(point -> Double.isInfinite(point.y())).toList();
        curves.add(new Curve(colour(index), line, failed));
      }
    }
    return curves;
  }

  private static String draw(
      List<Version> versions,
      String note,
      List<Panel> panels,
      int columns,
      String acrossLabel,
      List<Mark> marks) {
    Svg svg = new Svg(WIDTH, LEGEND_HEIGHT + panels.size() / columns * PANEL_HEIGHT);
    double left = Panel.LEFT;
    for (int index = 0; index < versions.size(); index++) {
      svg.line(List.of(new Point(left, 20), new Point(left + 24, 20)), colour(index), 3);
      svg.write(versions.get(index).name(), new Point(left + 30, 24), "start");
      left += 60 + 8 * versions.get(index).name().length();
    }
    svg.write(note, new Point(Panel.LEFT, 46), "start");
    int width = WIDTH / columns;
    for (int index = 0; index < panels.size(); index++) {
      int top = LEGEND_HEIGHT + index / columns * PANEL_HEIGHT;
      Panel.Box box = new Panel.Box(index % columns * width, top, width, PANEL_HEIGHT);
      panels.get(index).draw(svg, box, acrossLabel, marks);
    }
    return svg.finish();
  }

  private static String colour(int index) {
    return COLOURS.get(index % COLOURS.size());
  }
}
