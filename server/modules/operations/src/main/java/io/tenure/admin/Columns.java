package io.tenure.admin;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A table of text, each column as wide as it needs. */
final class Columns {
  private static final int GAP = 2;

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  /** The headings are separated by spaces. */
  Columns(String headings) {
    this(List.of(headings.split(" ", -1)));
  }

  Columns(List<String> headings) {
    widths = new int[headings.size()];
    add(headings, List.of());
  }

  void add(List<String> first, List<String> rest) {
    List<String> row = Stream.concat(first.stream(), rest.stream()).toList();
    rows.add(row);
    for (int i = 0; i < widths.length; i++) {
      widths[i] = Math.max(widths[i], row.get(i).length());
    }
  }

  String text() {
    return rows.stream().map(this::line).collect(joining("\n"));
  }

  private String line(List<String> row) {
    var line = new StringBuilder();
    for (int i = 0; i < widths.length; i++) {
      line.append(row.get(i)).repeat(' ', widths[i] + GAP - row.get(i).length());
    }
    return line.toString().stripTrailing();
  }
}
