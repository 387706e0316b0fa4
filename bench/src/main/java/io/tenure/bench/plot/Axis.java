package io.tenure.bench.plot;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.DoubleStream;

/** A scale that begins and ends at a round number. */
record Axis(List<Double> ticks, boolean logarithmic) {
  private static final int MOST_STEPS = 6;
  private static final double LEAST_LOGARITHMIC = 0.1;

  static Axis linear(DoubleStream values) {
    double most = Math.max(1, values.max().orElse(1));
    double power = Math.pow(10, Math.floor(Math.log10(most / MOST_STEPS)));
    double step =
        DoubleStream.of(1, 2, 5, 10)
            .map(multiple -> multiple * power)
            .filter(candidate -> candidate * MOST_STEPS >= most)
            .findFirst()
            .orElseThrow();
    return new Axis(
        DoubleStream.iterate(0, tick -> tick - step < most, tick -> tick + step).boxed().toList(),
        false);
  }

  static Axis logarithmic(DoubleStream values) {
    DoubleSummaryStatistics range =
        DoubleStream.concat(values.filter(Double::isFinite), DoubleStream.of(1, 10))
            .map(value -> Math.log10(Math.max(LEAST_LOGARITHMIC, value)))
            .summaryStatistics();
    return new Axis(
        DoubleStream.iterate(
                Math.floor(range.getMin()), power -> power - 1 < range.getMax(), power -> power + 1)
            .mapToObj(power -> Math.pow(10, power))
            .toList(),
        true);
  }

  /** From 0 to 1. What is off the scale is at its end. */
  double position(double value) {
    double first = ticks.getFirst();
    double last = ticks.getLast();
    double position = logarithmic ? Math.log(value / first) / Math.log(last / first) : value / last;
    return Math.clamp(position, 0, 1);
  }

  static String label(double tick) {
    return tick >= 1000
        ? label(tick / 1000) + "k"
        : new BigDecimal(tick, new MathContext(4)).stripTrailingZeros().toPlainString();
  }
}
