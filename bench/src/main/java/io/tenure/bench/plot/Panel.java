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

  record Curve(String colour, List<Point> line, List<Point> dots) {}

  /** The place of a panel, its margins included. */
  record Box(double left, double top, double width, double height) {
    Point at(double across, double up) {
      return new Point(
          left + LEFT + across * (width - LEFT - RIGHT),
          top + TOP + (1 - up) * (height - TOP - BOTTOM));
    }
  }

  void draw(Svg svg, Box box, String acrossLabel) {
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
