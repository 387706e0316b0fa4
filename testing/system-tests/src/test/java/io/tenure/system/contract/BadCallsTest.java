package io.tenure.system.contract;

import static io.tenure.system.Problems.assertRefused;
import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.Quillroom.totalOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Call;
import io.tenure.testkit.Name;
import io.tenure.testkit.Reply;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that are sound HTTP, but not sound calls. */
class BadCallsTest extends OnSharedCluster {
  private static final int MIB = 1 << 20;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{",
        "{\"by\": 1",
        "{\"by\": 1} trailing",
        "by=1",
        "[1]",
        "1",
        "null",
        "{}",
        "{\"by\": \"one\"}",
        "{\"by\": \"1\"}",
        "{\"by\": 1.5}",
        "{\"by\": null}",
        "{\"by\": true}",
        "{\"by\": [1]}",
        "{\"by\": 9223372036854775808}"
      })
  void argumentsAreMalformedOrOfTheWrongType_isABadRequestAndChangesNothing(String body) {
    Name counter = Name.fresh("counter");
    Reply before = edge.send(add(counter, 5));

    assertRefused(edge.send(counter.post("add", body)), 400, "bad_request");

    Reply after = edge.send(counter.get("get"));
    assertJson(after.value(), "5");
    assertThat(after.epoch()).isEqualTo(before.epoch());
  }

  @Test
  void argumentIsNestedAbsurdlyDeep_isABadRequest() {
    String deep = "[".repeat(100_000) + "]".repeat(100_000);
    Call call = Name.fresh("register").post("set", "{\"value\": " + deep + "}");

    assertRefused(edge.send(call), 400, "bad_request");
  }

  @Test
  void queryArgumentIsOfTheWrongType_isABadRequest() {
    assertRefused(edge.send(Name.fresh("chat").get("history?limit=many")), 400, "bad_request");
  }

  @Test
  void typeIsUnknown_isNotFound() {
    assertRefused(edge.send(add(Name.fresh("teapot"), 1)), 404, "unknown_type");
    assertRefused(edge.send(Name.fresh("teapot").get("get")), 404, "unknown_type");
  }

  @ParameterizedTest
  @ValueSource(strings = {"subtract", "ADD", "toString", "getClass", "wait", "cell"})
  void methodIsUnknown_isNotFoundAndStoresNothing(String method) {
    Name counter = Name.fresh("counter");

    assertRefused(edge.send(counter.post(method, "{}")), 404, "unknown_method");

    otherEdge.send(add(counter, 1));
    assertThat(CLUSTER.admin().placementOf(counter).home()).isEqualTo("b");
  }

  @Test
  void methodThatWritesIsCalledWithGet_isNotAllowed() {
    Name counter = Name.fresh("counter");

    assertRefused(edge.send(counter.get("add?by=1")), 405, "not_read_only");
    edge.send(add(counter, 1));
    assertRefused(edge.send(counter.get("add?by=1")), 405, "not_read_only");

    assertThat(totalOf(counter, edge)).isEqualTo(1);
  }

  static Stream<String> badNames() {
    return Stream.of("", "n".repeat(257), "%C3%A9".repeat(129), "%FF", "%C0%AF", "%ED%A0%80");
  }

  @ParameterizedTest
  @MethodSource("badNames")
  void nameIsEmptyTooLongOrNotUtf8_isABadRequest(String encodedName) {
    assertRefused(edge.get("/v1/objects/counter/" + encodedName + "/get"), 400, "bad_request");
  }

  static Stream<Map.Entry<String, String>> badHeaders() {
    return Stream.of(
        Map.entry("Idempotency-Key", ""),
        Map.entry("Idempotency-Key", "k".repeat(129)),
        Map.entry("Idempotency-Key", "two words"),
        Map.entry("Tenure-Home", "atlantis"),
        Map.entry("Tenure-Read", "hearsay"));
  }

  @ParameterizedTest
  @MethodSource("badHeaders")
  void headerIsBad_isABadRequestAndChangesNothing(Map.Entry<String, String> header) {
    Name counter = Name.fresh("counter");

    Reply reply = edge.send(add(counter, 1).withHeader(header.getKey(), header.getValue()));

    assertRefused(reply, 400, "bad_request");
    assertThat(totalOf(counter, edge)).isZero();
  }

  @Test
  void bodyIsOneMebibyte_isTakenButOneByteMoreIsTooLarge() {
    Name register = Name.fresh("register");
    int room = MIB - "{\"value\":\"\"}".length();

    edge.send(register.post("set", "{\"value\":\"" + "x".repeat(room) + "\"}")).value();
    Reply tooLarge =
        edge.send(register.post("set", "{\"value\":\"" + "y".repeat(room + 1) + "\"}"));

    assertRefused(tooLarge, 413, "too_large");
    assertThat(otherEdge.send(register.get("get")).value().stringValue())
        .hasSize(room)
        .startsWith("x");
  }

  @ParameterizedTest
  @CsvSource({"GET, /v2/objects", "POST, /v1/objects/counter", "DELETE, /v1/objects/counter/x/add"})
  void pathOrVerbMeansNothing_getsAProblem(String verb, String path) {
    Reply reply = edge.send(Call.of(verb, path));

    assertThat(reply.status()).isIn(400, 404, 405);
    assertThat(reply.json().required("applied").stringValue()).isEqualTo("no");
  }
}
