package io.tenure.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 30})
  void socketsSendFurtherCallsBehindSuchARead_allAreAnsweredInOrder(int calls) {
    clients.forEach(client -> client.openSocket(TillNode.OBJECT, ""));
    List<Integer> ids = IntStream.rangeClosed(1, calls).boxed().toList();

    for (int id : ids) {
      clients.forEach(client -> client.sendOnly(callOf(id, id == 1 ? "newId" : "cents")));
    }
    List<String> heard = clients.stream().map(RawClient::hear).toList();
    clients.forEach(client -> client.wire.hangUp());

    List<String> results = ids.stream().map(SharedIdsTest::resultOf).toList();
    assertThat(heard).allSatisfy(it -> assertThat(it).containsSubsequence(results));
    assertThat(ID.matcher(String.join("", heard)).results().map(MatchResult::group))
        .hasSize(READERS)
        .doesNotHaveDuplicates();
  }

  @Test
  void aReadDrawsNoId_itIsSharedThoughCallsFollowIt() {
    clients.forEach(client -> client.openSocket(TillNode.OBJECT, ""));

    clients.forEach(client -> client.sendOnly(callOf(1, "nonce")));
    clients.forEach(client -> client.sendOnly(callOf(2, "cents")));
    List<String> heard = clients.stream().map(RawClient::hear).toList();
    clients.forEach(client -> client.wire.hangUp());

    assertThat(heard).allMatch(it -> it.contains(resultOf(2)));
    assertThat(ID.matcher(String.join("", heard)).results().map(MatchResult::group).distinct())
        .as("one run for the first reader, and one for all others")
        .hasSize(2);
  }

  private static String callOf(int id, String method) {
    return RawClient.frame(
        0x81, "{\"t\":\"call\",\"id\":%d,\"method\":\"%s\"}".formatted(id, method));
  }

  private static String resultOf(int id) {
    return "\"result\",\"id\":" + id + ",";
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
