package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Equal reads share one call, but never a random id. */
class SharedIdsTest {
  private static final Pattern ID = Pattern.compile("[0-9a-f-]{36}");
  private static final int READERS = 5;

  private final TillNode till = new TillNode();
  private final List<RawClient> clients =
      Stream.generate(() -> new RawClient(till.node, 1 << 20)).limit(READERS).toList();

  @ParameterizedTest
  @ValueSource(strings = {"x/newId", "unused/newId", "x/othersId"})
  void getsComeTogether_eachHasItsOwnId(String read) {
    demandOwnIds(TillNode.request("GET", "/v1/objects/till/" + read, ""));
  }

  @Test
  void socketsReadTogether_eachHasItsOwnId() {
    clients.forEach(client -> client.openSocket(TillNode.OBJECT, ""));

    demandOwnIds(RawClient.frame(0x81, "{\"t\":\"call\",\"id\":1,\"method\":\"newId\"}"));
  }

  @Test
  void socketsSendAFurtherCallBehindSuchARead_itIsAnsweredFirst() {
    clients.forEach(client -> client.openSocket(TillNode.OBJECT, ""));
    String read = RawClient.frame(0x81, "{\"t\":\"call\",\"id\":1,\"method\":\"newId\"}");
    String next = RawClient.frame(0x81, "{\"t\":\"call\",\"id\":2,\"method\":\"cents\"}");

    clients.forEach(client -> client.sendOnly(read));
    clients.forEach(client -> client.sendOnly(next));
    List<String> heard = clients.stream().map(RawClient::hear).toList();
    clients.forEach(client -> client.wire.hangUp());

    assertThat(heard)
        .allSatisfy(
            it -> assertThat(it).containsSubsequence("\"result\",\"id\":1", "\"result\",\"id\":2"));
    assertThat(ID.matcher(String.join("", heard)).results().map(MatchResult::group))
        .hasSize(READERS)
        .doesNotHaveDuplicates();
  }

  private void demandOwnIds(String request) {
    clients.forEach(client -> client.sendOnly(request));
    List<String> ids =
        clients.stream()
            .flatMap(client -> ID.matcher(client.hear()).results())
            .map(MatchResult::group)
            .toList();
    clients.forEach(client -> client.wire.hangUp());

    assertThat(ids).hasSize(READERS).doesNotHaveDuplicates();
  }
}
