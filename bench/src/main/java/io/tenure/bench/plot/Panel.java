package io.tenure.bench.plot;

import io.tenure.bench.plot.Svg.Point;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** One chart of a picture. An infinite value is a cross at its top. */
record Panel(String title, boolean logarithmic, List<Curve> curves) {
  static final int LEFT = 55;
  private static final int TOP = 35;
  private static final int RIGHT = 25;
  private static final int BOTTOM = 50;
  private static final String GRID = "#dddddd";
  private static final String MARK = "#555555";
  private static final int ROWS_OF_WORDS = 4;

  record Curve(String colour, List<Point> line, List<Point> dots) {}

  /** The place of a panel, its margins included. */
  record Box(double left, double top, double width, double height) {
    Point at(double across, double up) {
      return new Point(
          left + LEFT + across * (width - LEFT - RIGHT),
          top + TOP + (1 - up) * (height - TOP - BOTTOM));
    }
  }

  void draw(Svg svg, Box box, String acrossLabel, List<Mark> marks) {
    Axis across = Axis.linear(values(Point::x));
    Axis up = logarithmic ? Axis.logarithmic(values(Point::y)) : Axis.linear(values(Point::y));
    svg.write(title, moved(box.at(0, 1), 0, -12), "start");
    svg.write(acrossLabel, moved(box.at(0.5, 0), 0, 38), "middle");
    for (double tick : across.ticks()) {
      double position = across.position(tick);
      svg.line(List.of(box.at(position, 0), box.at(position, 1)), GRID, 1);
      svg.write(Axis.label(tick), moved(box.at(position, 0), 0, 18), "middle");
    }
    for (double tick : up.ticks()) {
      double position = up.position(tick);
      svg.line(List.of(box.at(0, position), box.at(1, position)), GRID, 1);
      svg.write(Axis.label(tick), moved(box.at(0, position), -8, 4), "end");
    }
    for (int index = 0; index < marks.size(); index++) {
      draw(svg, box, across, marks.get(index), index % ROWS_OF_WORDS);
    }
    for (Curve curve : curves) {
      List<Point> line = curve.line().stream().map(point -> place(point, box, across, up)).toList();
      svg.line(line, curve.colour(), 2);
      for (Point point : curve.dots()) {
        if (Double.isInfinite(point.y())) {
          svg.cross(place(point, box, across, up), curve.colour());
        } else {
          svg.dot(place(point, box, across, up), curve.colour());
        }
      }
    }
  }

  /** The words go at the foot, where the curves seldom are, and in turns so as not to collide. */
  private static void draw(Svg svg, Box box, Axis across, Mark mark, int row) {
    double from = across.position(mark.fromSeconds());
    svg.shade(box.at(from, 1), box.at(across.position(mark.toSeconds()), 0), MARK);
    svg.line(List.of(box.at(from, 0), box.at(from, 1)), MARK, 1);
    boolean isFarRight = from > 0.75;
    Point place = moved(box.at(from, 0), isFarRight ? -4 : 4, -6 - 15 * row);
    svg.write(mark.words(), place, isFarRight ? "end" : "start");
  }

  private DoubleStream values(ToDoubleFunction<Point> coordinate) {
    return curves.stream()
        .flatMap(curve -> Stream.concat(curve.line().stream(), curve.dots().stream()))
        .mapToDouble(coordinate);
  }

  private static Point place(Point point, Box box, Axis across, Axis up) {
    return box.at(across.position(point.x()), up.position(point.y()));
  }

  private static Point moved(Point point, double right, double down) {
    return new Point(point.x() + right, point.y() + down);
  }
}
