package io.tenure.edge.http;

import static io.tenure.edge.http.TillNode.bodyOf;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.KeepsInstance;
import io.tenure.api.ReadOnly;
import io.tenure.security.tokens.TokenIssuer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which clock a kept instance's timers go by, and whose may write. */
class InstanceTimersTest {
  /** One timer passes everybody's messages on, and saves those that are edits. */
  @KeepsInstance
  public static final class Pad extends DurableObject {
    private final DurableLog<String> saved = log("saved", String.class);
    private final List<String> unsent = new ArrayList<>();
    private Future<?> flushing;

    public Pad() {
      var _ = turnScheduler().scheduleAtFixedRate(() -> {}, 1, 1, SECONDS);
    }

    @Override
    protected void onText(String socket, String text) {
      unsent.add(text);
      if (text.endsWith("when quiet")) {
        int messages = unsent.size();
        var _ = turnScheduler().schedule(() -> saveIfStill(messages), 5, SECONDS);
        return;
      }
      if (text.endsWith("put off")) {
        flushing.cancel(false);
      }
      if (unsent.size() == 1 || text.endsWith("put off")) {
        flushing = turnScheduler().schedule(this::flush, 5, SECONDS);
      } else if (text.endsWith("hurry")) {
        turnScheduler().execute(this::flush);
      } else if (text.endsWith("replace")) {
        Future<?> earlier = flushing;
        flushing = turnScheduler().schedule(this::flush, 5, SECONDS);
        earlier.cancel(false);
      }
    }

    private void saveIfStill(int messages) {
      if (unsent.size() == messages) {
        unsent.stream().filter(it -> it.startsWith("edit")).forEach(saved::append);
      }
    }

    private void flush() {
      sendText(openSockets(), "sent " + unsent);
      if (unsent.contains("edit later")) {
        var _ = turnScheduler().schedule(() -> saved.append("edit"), 1, SECONDS);
      }
      unsent.stream().filter("edit"::equals).forEach(saved::append);
      unsent.clear();
    }

    public void open() {
      saved.append("open");
    }

    @ReadOnly
    public List<String> saved() {
      return saved.last(10);
    }
  }

  private final TillNode node = new TillNode();
  private String writersToken;
  private String readersToken;
  private Conversation writer;
  private Conversation reader;

  @BeforeEach
  void join(@TempDir Path folder) throws Exception {
    TokenIssuer issuer = node.askForTokens(folder);
    writersToken =
        "Authorization: Bearer " + issuer.issue("ada", List.of("write:*/*"), Duration.ofDays(1));
    readersToken =
        "Authorization: Bearer " + issuer.issue("bob", List.of("read:*/*"), Duration.ofDays(1));
    node.post("/v1/objects/pad/x/open", "", writersToken);
    writer = connect(writersToken);
    reader = connect(readersToken);
  }

  @ParameterizedTest
  @ValueSource(strings = {"edit", "edit later"})
  void onlyAReaderHasSetATimer_itCannotWrite(String message) {
    reader.say(message).hear();
    connect(readersToken).wire.hangUp();

    assertThat(savedAfterTimers()).isEqualTo("[\"open\"]");
  }

  @Test
  void readersTimerOnlySends_everybodyGetsThat() {
    reader.say("cursor").hear();

    assertThat(savedAfterTimers()).isEqualTo("[\"open\"]");
    assertThat(writer.hear()).endsWith("sent [cursor]");
  }

  @Test
  void writersEditJoinsAReadersTimer_itIsSaved_andNoSocketCloses() {
    reader.say("cursor").hear();
    writer.say("edit").hear();

    assertThat(savedAfterTimers()).isEqualTo("[\"open\",\"edit\"]");
    assertThat(writer.hear()).endsWith("sent [cursor, edit]");
    assertThat(reader.hear()).endsWith("sent [cursor, edit]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"put off", "hurry"})
  void readersTimerTakesAWritersEditOver_itIsSaved_andNoSocketCloses(String message) {
    writer.say("edit").hear();
    reader.say(message).say(message).hear();

    assertThat(savedAfterTimers()).isEqualTo("[\"open\",\"edit\"]");
    writer.say("cursor").hear();
    node.node.loop.runFor(6000);
    assertThat(reader.hear()).endsWith("sent [cursor]");
  }

  @Test
  void readerKeepsReplacingAWritersTimer_theEditIsSaved() {
    writer.say("edit").hear();
    for (int i = 0; i < 4; i++) {
      reader.say("replace").hear();
    }

    assertThat(savedAfterTimers()).isEqualTo("[\"open\",\"edit\"]");
  }

  @Test
  void readerKeepsOutdatingAWritersTimer_theEditIsSaved() {
    writer.say("edit when quiet").hear();
    for (int i = 0; i < 6; i++) {
      reader.say("cursor when quiet").hear();
    }

    assertThat(savedAfterTimers()).isEqualTo("[\"open\",\"edit when quiet\"]");
  }

  @Test
  void writersEditHasBeenSaved_aReadersNextTimerCannotWrite() {
    writer.say("edit").hear();
    node.node.loop.runFor(6000);

    reader.say("edit").hear();

    assertThat(savedAfterTimers()).isEqualTo("[\"open\",\"edit\"]");
  }

  @ParameterizedTest
  @ValueSource(longs = {-60_000, 60_000})
  void wallClockIsSet_aTimerStillRunsAfterItsDelay(long stepMillis) {
    writer.say("cursor");
    node.node.loop.runFor(1000);

    node.node.objectsClockStepMillis = stepMillis;
    node.node.loop.runFor(1500);
    assertThat(writer.hear()).as("after 4.7 s").isEmpty();

    assertThat(writer.hear()).endsWith("sent [cursor]");
  }

  private Conversation connect(String token) {
    Conversation client =
        new Conversation(node.node).send("GET /v1/raw/pad/x", "", Conversation.UPGRADE, token);
    assertThat(client.hear()).startsWith("HTTP/1.1 101");
    return client;
  }

  private String savedAfterTimers() {
    node.node.loop.runFor(7000);
    return bodyOf(node.post("/v1/objects/pad/x/saved", "", writersToken));
  }
}
