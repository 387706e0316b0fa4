package io.tenure.edge.http;

import static io.tenure.edge.http.TillNode.bodyOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.Presence;
import io.tenure.cluster.Layout;
import io.tenure.wire.IdSecret;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Somebody knows the old half of the secret behind random ids. */
class RenewedIdSecretTest {
  private static final String KEY = "Idempotency-Key: k";
  private static final String OLD = "01".repeat(IdSecret.HALF_BYTES);
  private static final String BOTH = OLD + "02".repeat(IdSecret.HALF_BYTES);
  private static final String OTHER_NEW_HALF = OLD + "03".repeat(IdSecret.HALF_BYTES);

  public static final class Raffle extends DurableObject {
    private final DurableLog<String> tickets = log("tickets", String.class);

    public void start(String way) {
      switch (way) {
        case "call" -> object(Raffle.class, "drum").call(Raffle::draw);
        case "independent call" -> object(Raffle.class, "drum").independently().call(Raffle::draw);
        case "message" -> object(Raffle.class, "drum").send(Raffle::draw);
        default -> object(Raffle.class, "drum").call(Raffle::keep, randomId());
      }
    }

    public void draw() {
      keep(randomId());
    }

    public void keep(String ticket) {
      tickets.append(ticket);
    }

    @Override
    protected void onText(String socket, String text) {}

    @Override
    protected void onSocketClose(String socket, int code, String reason) {
      draw();
    }

    public List<String> tickets() {
      return tickets.last(10);
    }
  }

  /** Its hook calls independently, and so is told under a key that others can work out. */
  public static final class Foyer extends DurableObject {
    @Override
    protected void onPresence(Presence change) {
      for (String _ : change.joined()) {
        object(Raffle.class, "drum").independently().call(Raffle::keep, randomId());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"own turn", "call", "independent call", "message"})
  void newWorkDrawsAnId_itFollowsFromTheNewHalf(String way) {
    assertThat(ticketUnder(BOTH, way))
        .hasSize(40)
        .isEqualTo(ticketUnder(BOTH, way))
        .isNotIn(ticketUnder(OLD, way), ticketUnder(OTHER_NEW_HALF, way));
  }

  @Test
  void turnIsHalfDoneAsTheSecretIsRenewed_itsRetryDrawsTheSameId() {
    TillNode till = nodeWith(OLD);
    assertThat(order(till)).contains("\"retryable\":true");

    setSecret(till, BOTH);
    assertThat(order(till)).contains("\"retryable\":true");

    assertThat(order(till, "Stock: 1")).endsWith("\r\n101");
    assertThat(charges(till)).isEqualTo("1");
  }

  @Test
  void retryOfANewTurnMeetsAnOlderMap_itWaitsForTheNewHalf() {
    TillNode till = nodeWith(BOTH);
    assertThat(order(till)).contains("\"retryable\":true");

    setSecret(till, OLD);
    assertThat(order(till, "Stock: 1")).contains("\"retryable\":true");
    setSecret(till, BOTH);

    assertThat(order(till, "Stock: 1")).endsWith("\r\n101");
    assertThat(charges(till)).isEqualTo("1");
  }

  @Test
  void aRawSocketCloses_itsHookDrawsFromTheNewHalf_unlessItHadOpenedBefore() {
    assertThat(ticketOfACloseUnder(BOTH, BOTH))
        .hasSize(40)
        .isEqualTo(ticketOfACloseUnder(BOTH, BOTH))
        .isNotEqualTo(ticketOfACloseUnder(OTHER_NEW_HALF, OTHER_NEW_HALF));
    assertThat(ticketOfACloseUnder(OLD, BOTH)).hasSize(40).isEqualTo(ticketOfACloseUnder(OLD, OLD));
  }

  @Test
  void aSocketJoins_itsHookDrawsFromTheNewHalf() {
    assertThat(ticketOfAJoinUnder(BOTH))
        .hasSize(40)
        .isEqualTo(ticketOfAJoinUnder(BOTH))
        .isNotEqualTo(ticketOfAJoinUnder(OTHER_NEW_HALF));
  }

  private static String ticketOfAJoinUnder(String secret) {
    TillNode till = nodeWith(secret);
    new Conversation(till.node).send("GET /v1/objects/foyer/x", "", Conversation.UPGRADE).hear();
    till.node.loop.runFor(2000);
    return bodyOf(till.post("/v1/objects/raffle/drum/tickets", ""));
  }

  private static String ticketOfACloseUnder(String atOpening, String atClose) {
    TillNode till = nodeWith(atOpening);
    var client =
        new Conversation(till.node).send("GET /v1/raw/raffle/drum", "", Conversation.UPGRADE);
    client.hear();
    setSecret(till, atClose);
    client.wire.hangUp();
    till.node.loop.runFor(2000);
    return bodyOf(till.post("/v1/objects/raffle/drum/tickets", ""));
  }

  private static String order(TillNode till) {
    return order(till, "Out-Of-Stock: 1");
  }

  private static String order(TillNode till, String stock) {
    return till.post(TillNode.HTTP + "/order", "", KEY, "Signature: right", stock);
  }

  private static String charges(TillNode till) {
    return bodyOf(till.post("/v1/objects/till/other/add", "{\"amount\":0}"));
  }

  private static String ticketUnder(String secret, String way) {
    TillNode till = nodeWith(secret);
    till.post("/v1/objects/raffle/x/start", "{\"way\":\"%s\"}".formatted(way), KEY);
    till.node.loop.runFor(2000);
    return bodyOf(till.post("/v1/objects/raffle/drum/tickets", ""));
  }

  private static TillNode nodeWith(String secret) {
    var till = new TillNode();
    setSecret(till, secret);
    return till;
  }

  private static void setSecret(TillNode till, String hex) {
    till.node.layout =
        new Layout(till.node.layout.map().toBuilder().setIdSecret(ByteString.fromHex(hex)).build());
  }
}
