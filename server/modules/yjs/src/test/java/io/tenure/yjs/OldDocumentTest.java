package io.tenure.yjs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TestObject;
import io.tenure.yjs.UpdateReader.Deletion;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** A document with more deletions than one turn should read. */
class OldDocumentTest {

  private final TestObject room = new TestObject(new YjsType());
  private final MergedUpdates expected = new MergedUpdates();
  private int uploads;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void editsGoOnBetweenThePages_aReaderGetsExactlyTheDeletionsOfTheLastPagesTime(long seed) {
    var random = new Random(seed);
    for (int i = 0; i < 12; i++) {
      send(randomDeletions(random, random.nextInt(4) == 0 ? 60_000 : 9_000));
    }
    int[] editsLeft = {3};

    ByteString whole =
        download(
            () -> {
              if (editsLeft[0]-- > 0) {
                send(randomDeletions(random, 20_000));
              }
            });

    assertThat(editsLeft[0]).isNegative();
    assertThat(whole.equals(expected.since(new StateVector()))).isTrue();
  }

  @Test
  void documentHasAMillionDeletions_aCompactionReadsFewOfThem_andAHandshakeIsNoNews() {
    ByteString all = Updates.everyOtherDeleted(1, 1_000_000);
    send(all);
    for (int i = 0; i < 20; i++) {
      send(Updates.typing(2, i * 70_000L, 70_000, (i + 1) * 70_000));
    }

    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();
    send(Updates.typing(3, 0, 70_000, 5));
    assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(16 << 20);

    long events = room.lastEvent();
    send(all);
    run("restore", "{'update':%s}", base64(Updates.everyOtherDeleted(1, 10_000)));
    assertThat(room.lastEvent()).isEqualTo(events);
  }

  @Test
  void deletionsFallIntoAThousandBlocks_thoseAreFetchedTogether() {
    send(Updates.everyOtherDeleted(1, 500_000));
    for (int i = 0; i < 5; i++) {
      send(Updates.typing(2, i * 70_000L, 70_000, 0));
    }
    ByteString scattered =
        UpdateWriter.of(
            LongStream.range(0, 20_000)
                .mapToObj(i -> new Deletion(1, i * 50, i * 50 + 3))
                .toList());

    run("restore", "{'update':%s}", base64(scattered));

    assertThat(room.fetches()).isLessThan(100);
  }

  @Test
  void contentComesAfterItsDeletionWasFiled_aCompactionDropsIt() {
    send(Updates.everyOtherDeleted(1, 25_000));
    send(Updates.typing(1, 0, 70_000, 0));

    long[] letters = {0};
    var _ =
        UpdateReader.readStructs(
            download(() -> {}),
            it -> letters[0] += it.content() instanceof Content.Text ? it.end() - it.start() : 0);
    assertThat(letters[0]).isEqualTo(45_000);
  }

  /** Stores the outline as a release did that filed no deletions. */
  public static final class Unfiled extends DurableObject {
    private final Cell<byte[]> outline = cell("outline", new byte[0]);

    public void store(byte[] bytes) {
      outline.set(bytes);
    }

    public boolean isSmall() {
      return outline.get().length < 1000;
    }
  }

  @Test
  void storedOutlineHasTooManyDeletions_theLastPageHasThemAll_andALaterEditFilesThem() {
    expected.add(Updates.everyOtherDeleted(1, 150_000));
    String outline = base64(ByteString.copyFrom(Yjs.outlineOf(expected)));
    room.runAs(Unfiled.class, "store", "{'bytes':%s}".formatted(outline));
    assertThat(room.runAs(Unfiled.class, "isSmall", "")).isEqualTo(TestObject.returned("false"));
    assertThat(page(0).next()).isNull();
    assertThat(download(() -> {}).equals(expected.since(new StateVector()))).isTrue();

    send(Updates.everyOtherDeleted(2, 150_000));

    assertThat(room.runAs(Unfiled.class, "isSmall", "")).isEqualTo(TestObject.returned("true"));
    assertThat(download(() -> {}).equals(expected.since(new StateVector()))).isTrue();
  }

  /** A few ranges are long, and so cross the borders of blocks. */
  private static ByteString randomDeletions(Random random, int count) {
    List<Deletion> ranges = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      long start = random.nextInt(2_000_000);
      long length = random.nextInt(3000) == 0 ? 30_000 : 1 + random.nextInt(3);
      ranges.add(new Deletion(random.nextInt(5), start, start + length));
    }
    var sorted = new MergedUpdates();
    sorted.addAll(ranges);
    return sorted.since(new StateVector());
  }

  private void send(ByteString update) {
    expected.add(update);
    if (update.size() < Yjs.CHUNK_BYTES / 2) {
      run("edit", "{'update':%s}", base64(update));
      return;
    }
    int parts = 0;
    uploads++;
    for (var splitter = new UpdateSplitter(update); splitter.hasNext(); parts++) {
      run("stage", "{'id':'%d','index':%d,'part':%s}", uploads, parts, base64(splitter.next()));
    }
    run("commit", "{'id':'%d','parts':%d}", uploads, parts);
  }

  private ByteString download(Runnable betweenPages) {
    var pages = new JoinedPages();
    Yjs.Page page = page(0);
    for (; page.next() != null; page = page(page.next())) {
      pages.add(ByteString.copyFrom(page.update()));
      betweenPages.run();
    }
    return pages.finish(ByteString.copyFrom(page.update()));
  }

  private Yjs.Page page(long chunk) {
    ByteString json = run("since", "{'state':'AA==','chunk':%d}", chunk);
    return JsonMapper.shared().readValue(json.toByteArray(), Yjs.Page.class);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private ByteString run(String method, String arguments, Object... values) {
    Outcome outcome = room.run(method, arguments.formatted(values));
    assertThat(outcome).isInstanceOf(Outcome.Returned.class);
    return ((Outcome.Returned) outcome).json();
  }

  private static String base64(ByteString bytes) {
    return "'" + Base64.getEncoder().encodeToString(bytes.toByteArray()) + "'";
  }
}
