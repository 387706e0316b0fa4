package io.tenure.bench;

/** One generator's place among several, counted from 1. */
record Part(int number, int count) {
  Part {
    if (number < 1 || number > count) {
      throw new IllegalArgumentException("a part goes from 1/N to N/N");
    }
  }

  static Part parse(String text) {
    String[] halves = text.split("/", -1);
    if (halves.length != 2) {
      throw new IllegalArgumentException("a part is written like 1/4");
    }
    return new Part(Integer.parseInt(halves[0]), Integer.parseInt(halves[1]));
  }

  /** The part {@code inner} of this part. */
  Part split(Part inner) {
    return new Part((number - 1) * inner.count + inner.number, count * inner.count);
  }

  @Override
  public String toString() {
    return number + "/" + count;
  }
}
