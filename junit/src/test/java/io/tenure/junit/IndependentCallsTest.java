package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A test shows its author the independent calls that a cluster would refuse. */
class IndependentCallsTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  public static final class Diary extends DurableObject {
    private final DurableLog<String> lines = log("lines", String.class);

    public void stampWithoutAName() {
      book().independently().call(Diary::note, now().toString());
    }

    public void stamp(List<String> names) {
      names.forEach(it -> book().independently(it).call(Diary::note, now().toString()));
    }

    public void note(String line) {
      lines.append(line);
    }

    @ReadOnly
    public long size() {
      return lines.size();
    }

    private ObjectRef<Diary> book() {
      return object(Diary.class, "book");
    }
  }

  @Test
  void aCallWithoutANamePassesTheTime_itIsRefused() {
    assertThatThrownBy(() -> tenure.object(Diary.class, "x").call(Diary::stampWithoutAName))
        .hasMessageContaining("Name it");
    assertThat(tenure.object(Diary.class, "book").call(Diary::size)).isZero();
  }

  @Test
  void callsPassTheTime_eachNeedsANameOfItsOwn() {
    var diary = tenure.object(Diary.class, "x");
    diary.call(Diary::stamp, List.of("in", "out"));

    assertThatThrownBy(() -> diary.call(Diary::stamp, List.of("in", "in")))
        .hasMessageContaining("independently(\"in\") twice");
    assertThatThrownBy(() -> diary.call(Diary::stamp, List.of("")))
        .hasStackTraceContaining("IllegalArgumentException");
    assertThat(tenure.object(Diary.class, "book").call(Diary::size)).isEqualTo(3);
  }
}
