package io.tenure.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.bench.FakeEdge.Flaw;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ScenariosTest {
  private static final String FLOOD =
      "flood --warm-up=1s --duration=1s --set=aftermath=1s --set=capacity=100 --set=objects=2"
          + " --set=connections=10 --set=sockets=4 --set=bystanders=2 --set=bystanders.rate=20";
  private static final String ROOM =
      "room --warm-up=1s --duration=3s --set=posts=50 --set=join=100ms --set=sockets=20 --set=history=2";

  private final StringWriter out = new StringWriter();

  @BeforeAll
  static void findTheWorkloads() {
    System.setProperty("tenure.root", "..");
  }

  @Test
  void floodWithRightAnswers_isScored() {
    assertThat(run(FLOOD, Flaw.NONE)).as("%s", out).isZero();
  }

  @Test
  void refusalsThatWereApplied_getNoScore() {
    assertThat(run(FLOOD, Flaw.APPLIES_REFUSALS)).as("%s", out).isEqualTo(Main.WRONG_ANSWER);

    assertThat(out.toString()).contains("and 0 in doubt");
  }

  @Test
  void roomWithRightAnswers_isScored() {
    assertThat(run(ROOM, Flaw.NONE)).as("%s", out).isZero();

    assertThat(out.toString()).contains("20 of 20");
  }

  @Test
  void oneListenerMissesAnEvent_noScore() {
    assertThat(run(ROOM, Flaw.SKIPS_AN_EVENT)).isEqualTo(Main.WRONG_ANSWER);

    assertThat(out.toString()).containsPattern("after event \\d+9 came");
  }

  @Test
  void oneListenerGetsAnotherText_noScore() {
    assertThat(run(ROOM, Flaw.GARBLES_AN_EVENT_FOR_ONE)).isEqualTo(Main.WRONG_ANSWER);

    assertThat(out.toString()).contains("a text that was never written");
  }

  private int run(String arguments, Flaw flaw) {
    try (FakeEdge edge = new FakeEdge(flaw)) {
      return Main.commandLine()
          .setOut(new PrintWriter(out))
          .setErr(new PrintWriter(out))
          .execute((arguments + " --seed=1 --threads=2 --edge=a=" + edge.url()).split(" ", -1));
    }
  }
}
