package io.tenure.telemetry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.LogLines;
import io.tenure.wire.LogWanted;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ObjectLogTest {
  private static final LogWanted ALL = LogWanted.newBuilder().setObject("t/a").build();

  private final ByteArrayOutputStream written = new ByteArrayOutputStream();
  private final PrintStream out = ObjectLog.labelling(new PrintStream(written, true, UTF_8));

  @Test
  void twoObjectsPrintPartsOfLinesInTurn_eachLineIsWholeAndNamesItsObject() throws Exception {
    try (var _ = ObjectLog.enter("chat/a\nb", "onAlarm(Alarm)")) {
      out.print("one ");
      Thread.ofVirtual()
          .start(
              () -> {
                try (var _ = ObjectLog.enter("chat/c", "post")) {
                  out.print("unfinished");
                }
              })
          .join();
      out.println("line\nanother");
    }
    out.println("the node's");

    assertThat(written.toString(UTF_8).lines())
        .containsExactly(
            "[chat/c post] unfinished",
            "[chat/a?b onAlarm] one line",
            "[chat/a?b onAlarm] another",
            "the node's");
  }

  @Test
  void linesFillSeveralAnswersWhileTheClockStandsStill_aReaderGetsEachOnce() {
    var recent = new RecentLines(() -> Instant.EPOCH, 4 << 20);
    List<String> texts = IntStream.range(0, 5000).mapToObj(i -> "line " + i).toList();
    for (String text : texts) {
      recent.add("t/a", "m", text);
      recent.add("t/b", "m", "another's");
    }

    List<String> read = new ArrayList<>();
    LogLines answer = LogLines.getDefaultInstance();
    do {
      answer = recent.answer(ALL.toBuilder().setAfter(answer.getThrough()).build());
      answer.getLinesList().forEach(line -> read.add(line.getText()));
      assertThat(answer.getLinesCount()).isLessThan(texts.size());
    } while (answer.getHasMore());

    assertThat(read).isEqualTo(texts);
  }

  @Test
  void othersLogMoreThanIsKept_theReaderIsTold() {
    var recent = new RecentLines(() -> Instant.EPOCH, 1000);
    recent.add("t/a", "m", "read");
    long through = recent.answer(ALL).getThrough();
    recent.add("t/a", "m", "lost");
    IntStream.range(0, 20).forEach(_ -> recent.add("t/b", "m", "noise"));

    LogLines answer = recent.answer(ALL.toBuilder().setAfter(through).build());

    assertThat(answer.getLinesList()).isEmpty();
    assertThat(answer.getHasDropped()).isTrue();
  }
}
