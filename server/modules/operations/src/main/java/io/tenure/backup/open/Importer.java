package io.tenure.backup.open;

import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import io.tenure.admin.RestoreClient;
import io.tenure.backup.BackedUpObject;
import io.tenure.backup.BackupException;
import io.tenure.backup.PieceFiles;
import io.tenure.backup.Pipeline;
import io.tenure.backup.Scratch;
import io.tenure.backup.StateUpload;
import io.tenure.backup.open.LineReader.BadLine;
import io.tenure.backup.open.LineReader.Line;
import io.tenure.wire.Entry;
import io.tenure.wire.Formats;
import io.tenure.wire.ImportBatch;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestorePieces;
import io.tenure.wire.RestoreRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends an import's objects to an edge. Small ones go hundreds to a request, and each becomes one
 * commit. A large one is uploaded as a restore is.
 */
final class Importer {
  /** Enough to keep a cluster busy whose commits take a round trip between continents. */
  private static final int BATCHES_AT_ONCE = 32;

  /** A slower answer says that the cluster is busy, and well before the request would time out. */
  private static final Duration PROMPT = Duration.ofSeconds(2);

  private static final int BATCH_BYTES = 256 << 10;
  private static final int MOST_NAMED = 10;
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  private enum Fate {
    CREATED,
    SAME,
    DIFFERS,
    REFUSED
  }

  private record Result(Line line, Fate fate, String why) {}

  private final RestoreClient cluster;
  private final Duration patience;
  private final Scratch scratch;
  private final Consumer<String> progress;
  private final Map<Fate, Long> counts = new EnumMap<>(Fate.class);
  private final long startNanos = System.nanoTime();
  private long toldNanos = startNanos;

  /** How many batches may be under way. It grows with each prompt answer, and halves otherwise. */
  private final AtomicInteger window = new AtomicInteger(1);

  /** The first line of each batch that is under way or has failed, the oldest first. */
  private final Queue<Long> unfinished = new ArrayDeque<>();

  /** The first, or null. */
  private BadLine refusal;

  Importer(RestoreClient cluster, Duration patience, Scratch scratch, Consumer<String> progress) {
    this.scratch = scratch;
    this.cluster = cluster;
    this.patience = patience;
    this.progress = progress;
  }

  /** Stops at the first line that is refused. Returns what has gone wrong, if anything has. */
  Optional<String> load(LineReader lines) throws IOException, InterruptedException {
    try (var batches = new Pipeline<List<Result>>(BATCHES_AT_ONCE)) {
      Optional<BadLine> unreadable = sendAll(lines, batches);
      while (!batches.isEmpty()) {
        finishOldest(batches);
      }
      refusal = refusal != null ? refusal : unreadable.orElse(null);
    } catch (BackupException e) {
      long line = refusal != null ? refusal.number : unfinished.element();
      return Optional.of("%s. To go on, give --from-line %d".formatted(e.getMessage(), line));
    }
    progress.accept(
        "Created %d objects in %.1f s. %d were there already."
            .formatted(
                countOf(Fate.CREATED), (System.nanoTime() - startNanos) / 1e9, countOf(Fate.SAME)));
    if (refusal != null) {
      return Optional.of(
          "line %1$d is refused: %2$s. To go on, give --from-line %1$d"
              .formatted(refusal.number, refusal.getMessage()));
    }
    return Optional.of(countOf(Fate.DIFFERS))
        .filter(it -> it > 0)
        .map(it -> it + " objects exist with another state, and were left as they are");
  }

  private Optional<BadLine> sendAll(LineReader lines, Pipeline<List<Result>> batches)
      throws BackupException, IOException, InterruptedException {
    List<Line> batch = new ArrayList<>();
    int bytes = 0;
    BadLine unreadable = null;
    try {
      for (Optional<Line> next = lines.next();
          next.isPresent() && refusal == null;
          next = lines.next()) {
        Line line = next.get();
        int itsBytes = line.pieces().finish() > 1 ? BATCH_BYTES : itemOf(line).getSerializedSize();
        if (bytes + itsBytes > BATCH_BYTES || batch.size() == RestorePieces.MOST_IMPORTED_AT_ONCE) {
          start(batch, batches);
          batch = new ArrayList<>();
          bytes = 0;
        }
        batch.add(line);
        bytes += itsBytes;
      }
    } catch (BadLine e) {
      unreadable = e;
    }
    start(batch, batches);
    return Optional.ofNullable(unreadable);
  }

  private void start(List<Line> batch, Pipeline<List<Result>> batches)
      throws BackupException, IOException, InterruptedException {
    while (unfinished.size() >= window.get()) {
      finishOldest(batches);
    }
    if (!batch.isEmpty() && refusal == null) {
      unfinished.add(batch.getFirst().number());
      batches.start(batch, this::send);
    }
  }

  private void finishOldest(Pipeline<List<Result>> batches)
      throws BackupException, IOException, InterruptedException {
    if (refusal == null && System.nanoTime() - toldNanos > PROGRESS_INTERVAL.toNanos()) {
      toldNanos = System.nanoTime();
      progress.accept("All before line %d are done.".formatted(unfinished.element()));
    }
    batches.take().forEach(this::count);
    unfinished.remove();
  }

  private void count(Result result) {
    long count = counts.merge(result.fate(), 1L, Long::sum);
    if (result.fate() == Fate.REFUSED && refusal == null) {
      refusal = new BadLine(result.line().number(), result.why());
    } else if (result.fate() == Fate.DIFFERS && count <= MOST_NAMED) {
      progress.accept(
          "Line %d: %s exists with another state."
              .formatted(
                  result.line().number(), result.line().object().replaceAll("\\p{Cc}", "?")));
    }
  }

  private long countOf(Fate fate) {
    return counts.getOrDefault(fate, 0L);
  }

  /** For a large object, the item only gives the name its home. */
  private static ImportBatch.Item itemOf(Line line) throws IOException {
    RestoreRequest.Builder request =
        line.pieces().finish() > 1
            ? RestoreRequest.newBuilder()
            : requestFor(line).setPieces(1).setPiece(line.pieces().read(0));
    return ImportBatch.Item.newBuilder()
        .setObject(line.object())
        .setHome(line.home())
        .setRequest(request.build().toByteString())
        .build();
  }

  private static RestoreRequest.Builder requestFor(Line line) {
    return RestoreRequest.newBuilder()
        .setFormat(Formats.NEWEST)
        .setId(line.hash())
        .setOnlyCreates(true)
        .setLastEvent(line.lastEvent())
        .setErasures(line.erasures())
        .setCluster(line.erasures() > 0 ? line.cluster() : "");
  }

  /** The results are in the order of the lines. */
  private List<Result> send(List<Line> batch)
      throws BackupException, IOException, InterruptedException {
    List<Result> results = new ArrayList<>();
    long progressNanos = System.nanoTime();
    for (List<Line> left = batch; !left.isEmpty(); ) {
      long askedNanos = System.nanoTime();
      JsonNode answers = ask(left);
      boolean wasPrompt = System.nanoTime() - askedNanos < PROMPT.toNanos();
      List<Line> again = new ArrayList<>();
      String obstacle = "";
      for (int i = 0; i < left.size(); i++) {
        JsonNode answer = answers.path(i);
        if (answer.path("retryable").asBoolean(false)) {
          again.add(left.get(i));
          obstacle = answer.path("detail").asString("");
        } else {
          results.add(resultOf(left.get(i), answer));
        }
      }
      boolean hasRoom = wasPrompt && again.isEmpty();
      window.updateAndGet(it -> Math.clamp(hasRoom ? it + 1 : it / 2, 1, BATCHES_AT_ONCE));
      progressNanos = again.size() < left.size() ? System.nanoTime() : progressNanos;
      if (System.nanoTime() - progressNanos > patience.toNanos()) {
        throw new BackupException(
            "the cluster has taken nothing for %d s: %s".formatted(patience.toSeconds(), obstacle));
      } else if (!again.isEmpty()) {
        Thread.sleep(PAUSE);
      }
      left = again;
    }
    results.sort(comparingLong(it -> it.line().number()));
    return results;
  }

  private JsonNode ask(List<Line> lines) throws BackupException, IOException, InterruptedException {
    ImportBatch.Builder request = ImportBatch.newBuilder();
    for (Line line : lines) {
      request.addItems(itemOf(line));
    }
    try {
      return JsonMapper.shared()
          .readTree(cluster.send("POST", "import", request.build().toByteArray()));
    } catch (RestoreClient.Failed | JacksonException e) {
      throw new BackupException(e.getMessage());
    }
  }

  private Result resultOf(Line line, JsonNode answer)
      throws BackupException, IOException, InterruptedException {
    try (PieceFiles pieces = line.pieces()) {
      if (!answer.has("head")) {
        return new Result(
            line, Fate.REFUSED, answer.path("detail").asString("the edge has not answered for it"));
      }
      RestoreHead head = RestoreHead.parseFrom(answer.get("head").binaryValue());
      if (pieces.finish() == 1 ? !head.getMetState() : tryToUpload(line)) {
        return new Result(line, Fate.CREATED, "");
      }
      return new Result(
          line, head.getIsSameState() || hasStateOf(line) ? Fate.SAME : Fate.DIFFERS, "");
    }
  }

  /** Returns false if the object exists. */
  private boolean tryToUpload(Line line) throws BackupException, IOException, InterruptedException {
    RestoreClient target = cluster.forObject(line.object());
    long number = StateUpload.awaitEndOfCopying(target).getNumber() + 1;
    return new StateUpload(target, line.pieces())
        .tryToRun(requestFor(line).setNumber(number), () -> {});
  }

  /** Rows that differ may still be the same state, so this reads the whole object. */
  private boolean hasStateOf(Line line) throws BackupException, IOException, InterruptedException {
    RestoreClient target = cluster.forObject(line.object());
    RestoreHead head = StateUpload.awaitEndOfCopying(target);
    if (head.hasSwept() && head.getSwept().getId() == line.hash()) {
      return true;
    }
    return StateDigest.of(line.pieces()::forEachRow, scratch)
        .equals(StateDigest.of(visitor -> forEachRowOf(target, visitor), scratch));
  }

  private static void forEachRowOf(RestoreClient object, BackedUpObject.Visitor visitor)
      throws BackupException, IOException, InterruptedException {
    RestoreRequest.Builder request = RestoreRequest.newBuilder().setReadsFrom(ByteString.EMPTY);
    List<Entry> rows;
    do {
      rows = StateUpload.ask(object, request.build()).getRowsList();
      for (Entry row : rows) {
        visitor.visit(row);
        request.setReadsFrom(RestorePieces.keyAfter(row.getKey()));
      }
    } while (!rows.isEmpty());
  }
}
