package io.tenure.bench.check;

import java.util.Arrays;

/**
 * A table of ints that grows by the row. A long one grows by the page, since copying a hot object's
 * millions of rows would stop every thread that writes to it.
 */
final class Rows {
  private static final int PAGE_ROWS = 1024;
  private static final int[][] NO_PAGES = {};

  private final int columns;
  private int[][] pages = NO_PAGES;
  private int count;

  Rows(int columns) {
    this.columns = columns;
  }

  /** Returns the number of the new row, which holds zeros. */
  int add() {
    int page = count / PAGE_ROWS;
    if (page == pages.length) {
      pages = Arrays.copyOf(pages, page + 1);
      pages[page] = new int[columns * (page == 0 ? 2 : PAGE_ROWS)];
    } else if (count % PAGE_ROWS * columns == pages[page].length) {
      pages[page] = Arrays.copyOf(pages[page], pages[page].length * 2);
    }
    return count++;
  }

  int get(int row, int column) {
    return pages[row / PAGE_ROWS][row % PAGE_ROWS * columns + column];
  }

  void set(int row, int column, int value) {
    pages[row / PAGE_ROWS][row % PAGE_ROWS * columns + column] = value;
  }
}
