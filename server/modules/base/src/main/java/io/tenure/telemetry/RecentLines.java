package io.tenure.telemetry;

import io.tenure.wire.LogLines;
import io.tenure.wire.LogWanted;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The latest lines that objects have logged in this process. Any thread may use it. */
public final class RecentLines {
  private static final int LINE_OVERHEAD_CHARS = 100;
  private static final int ANSWER_CHARS = 128 << 10;

  private record Line(long number, String object, String method, String text) {
    int chars() {
      return LINE_OVERHEAD_CHARS + object.length() + text.length();
    }
  }

  private final InstantSource clock;
  private final long mostChars;
  private final Deque<Line> lines = new ArrayDeque<>();
  private long chars;
  private long lastNumber;
  private long lastDropped;

  RecentLines(InstantSource clock, long mostChars) {
    this.clock = clock;
    this.mostChars = mostChars;
  }

  synchronized void add(String object, String method, String text) {
    long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant());
    lastNumber = Math.max(lastNumber + 1, nowMicros);
    lines.add(new Line(lastNumber, object, method, text));
    chars += lines.getLast().chars();
    while (chars > mostChars) {
      Line oldest = lines.remove();
      chars -= oldest.chars();
      lastDropped = oldest.number();
    }
  }

  public synchronized LogLines answer(LogWanted wanted) {
    List<Line> newestFirst = new ArrayList<>();
    for (Line line : lines.reversed()) {
      if (line.number() <= wanted.getAfter()) {
        break;
      } else if (line.object().equals(wanted.getObject())) {
        newestFirst.add(line);
      }
    }
    LogLines.Builder answer =
        LogLines.newBuilder()
            .setId(wanted.getId())
            .setHasDropped(wanted.getAfter() > 0 && lastDropped > wanted.getAfter());
    int answerChars = 0;
    for (Line line : newestFirst.reversed()) {
      if (answerChars >= ANSWER_CHARS) {
        return answer.setHasMore(true).setThrough(line.number() - 1).build();
      }
      answerChars += line.chars();
      answer
          .addLinesBuilder()
          .setNumber(line.number())
          .setMethod(line.method())
          .setText(line.text());
    }
    return answer.setThrough(lastNumber).build();
  }
}
