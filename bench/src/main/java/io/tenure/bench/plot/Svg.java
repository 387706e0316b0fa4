package io.tenure.bench.plot;

import java.util.List;
import java.util.Locale;

/** A picture, on white so that it can be read on a dark page too. */
final class Svg {
  record Point(double x, double y) {}

  private final StringBuilder text = new StringBuilder();

  Svg(int width, int height) {
    add(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d'"
            + " font-family='sans-serif' font-size='13'>",
        width, height);
    add("<rect width='%d' height='%d' fill='white'/>", width, height);
  }

  void line(List<Point> points, String colour, double width) {
    text.append("<polyline points='");
    points.forEach(
        point -> text.append(String.format(Locale.ROOT, "%.1f,%.1f ", point.x(), point.y())));
    add("' fill='none' stroke='%s' stroke-width='%.1f'/>", colour, width);
  }

  void shade(Point topLeft, Point bottomRight, String colour) {
    add(
        "<rect x='%.1f' y='%.1f' width='%.1f' height='%.1f' fill='%s' fill-opacity='0.15'/>",
        topLeft.x(),
        topLeft.y(),
        bottomRight.x() - topLeft.x(),
        bottomRight.y() - topLeft.y(),
        colour);
  }

  void dot(Point point, String colour) {
    add("<circle cx='%.1f' cy='%.1f' r='3' fill='%s'/>", point.x(), point.y(), colour);
  }

  void cross(Point point, String colour) {
    for (int slope : new int[] {-4, 4}) {
      Point from = new Point(point.x() - 4, point.y() - slope);
      line(List.of(from, new Point(point.x() + 4, point.y() + slope)), colour, 2);
    }
  }

  /** {@code anchor} is start, middle or end. */
  void write(String words, Point point, String anchor) {
    add(
        "<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>",
        point.x(), point.y(), anchor, words.replace("&", "&amp;").replace("<", "&lt;"));
  }

  String finish() {
    return text + "</svg>\n";
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void add(String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
