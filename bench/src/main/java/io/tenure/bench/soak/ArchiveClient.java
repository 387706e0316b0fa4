package io.tenure.bench.soak;

import io.tenure.bench.scenario.Errands;
import io.tenure.bench.scenario.WrongAnswers;
import java.net.URI;
import java.util.List;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** The only client of one {@code archive}, and so it knows every answer in advance. */
final class ArchiveClient {
  private static final int MOST_BYTES_PER_CALL = 256 << 10;

  record Shape(int rows, int rowBytes) {}

  private final Errands errands;
  private final List<URI> edges;
  private final String object;
  private final Shape shape;
  private final RandomGenerator random;
  private final WrongAnswers wrong;
  private long seed;
  private long count;

  ArchiveClient(
      Errands errands,
      List<URI> edges,
      String name,
      Shape shape,
      RandomGenerator random,
      WrongAnswers wrong) {
    this.errands = errands;
    this.edges = edges;
    this.object = "archive/" + name;
    this.shape = shape;
    this.random = random;
    this.wrong = wrong;
  }

  ArchiveClient fill() {
    seed = random.nextLong(1L << 52);
    while (count < shape.rows) {
      append(Math.clamp(MOST_BYTES_PER_CALL / shape.rowBytes, 1, (int) (shape.rows - count)));
    }
    return this;
  }

  void append(int rows) {
    String arguments =
        "{\"added\":%d,\"bytes\":%d,\"seed\":%d,\"kept\":%d}"
            .formatted(rows, shape.rowBytes, seed, shape.rows);
    count += rows;
    expect("append", count, errands.write(edges, object + "/append", arguments));
  }

  void read() {
    if (random.nextBoolean()) {
      expect("oldest", count - shape.rows, errands.read(edges, object + "/oldest"));
    } else {
      String call =
          "isIntact?number=%d&bytes=%d&seed=%d"
              .formatted(count - 1 - random.nextInt(shape.rows), shape.rowBytes, seed);
      expect(call, true, errands.read(edges, object + "/" + call));
    }
  }

  void erase() {
    var _ = errands.write(edges, object + "/erase", "");
    count = 0;
    expect("oldest, after a deletion,", -1, errands.read(edges, object + "/oldest"));
  }

  private void expect(String call, Object expected, JsonNode answer) {
    if (!answer.toString().equals(expected.toString())) {
      wrong.add("%s: %s gave %s instead of %s".formatted(object, call, answer, expected));
    }
  }
}
