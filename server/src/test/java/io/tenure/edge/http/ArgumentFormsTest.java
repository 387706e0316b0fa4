package io.tenure.edge.http;

import static io.tenure.edge.http.TillNode.OBJECT;
import static io.tenure.edge.http.TillNode.bodyOf;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A call is the same whether its arguments come as JSON, in a query or as plain bytes. */
class ArgumentFormsTest {
  private static final String UPLOAD = OBJECT + "/upload";
  private static final String QUERY = UPLOAD + "?index=0&name=12&note=7";
  private static final String JSON = "{\"index\":0,\"name\":\"12\",\"note\":7,\"data\":\"YWJj\"}";
  private static final String RAW = "Tenure-Body: data";
  private static final String KEY = "Idempotency-Key: k";

  private final TillNode till = new TillNode();

  @Test
  void jsonIsRepeatedWithARawBody_itGetsTheFirstResult() {
    String first = till.post(UPLOAD, JSON, KEY);

    assertThat(till.post(QUERY, "abc", KEY, RAW)).isEqualTo(first).contains("101 0 12 7 3");
  }

  @Test
  void rawBodyIsRepeatedAsJson_itGetsTheFirstResult() {
    String first = till.post(QUERY, "abc", KEY, RAW);

    assertThat(till.post(UPLOAD, JSON, KEY)).isEqualTo(first).contains("101 0 12 7 3");
  }

  @Test
  void numberBecomesAString_itIsAnotherCall() {
    till.post(QUERY, "abc", KEY, RAW);

    assertThat(till.post(QUERY, "abc", KEY, RAW, "Tenure-Strings: note")).contains("key_reused");
  }

  @Test
  void headerNamesEveryString_argumentsAreReadAsInJson() {
    String first = till.post(QUERY, "abc", KEY, RAW, "Tenure-Strings: name,data");

    assertThat(till.post(UPLOAD, JSON, KEY)).isEqualTo(first).contains("101 0 12 7 3");
    assertThat(till.post(QUERY, "abc", RAW, "Tenure-Strings: data"))
        .contains("'name' must be a string");
    assertThat(till.post(QUERY, "abc", RAW, "Tenure-Strings: index,name,data"))
        .contains("'index' must be an integer");
    assertThat(till.post(QUERY, "abc", KEY, RAW, "Tenure-Strings: data")).contains("key_reused");
  }

  @Test
  void headerNamesEveryString_anyOtherArgumentMustBeOneJsonValue() {
    for (String index : new String[] {"", "x", "0+1", "0,%22note%22:7", "%5B0"}) {
      String target = UPLOAD + "?name=a&index=" + index;

      assertThat(till.post(target, "abc", RAW, "Tenure-Strings: name,data"))
          .startsWith("HTTP/1.1 400")
          .contains("'index' must be JSON");
    }
  }

  @Test
  void headerNamesANull_itArrives() {
    assertThat(till.post(UPLOAD + "?index=0&name=a", "abc", RAW, "Tenure-Nulls: note"))
        .contains("101 0 a null 3");
    assertThat(till.post(QUERY, "abc", RAW, "Tenure-Nulls: note")).contains("given twice");
  }

  @Test
  void repeatNamesOtherNulls_itIsAnotherCall() {
    String target = OBJECT + "/file";
    String first = till.post(target, "abc", KEY, RAW, "Tenure-Nulls: folder");

    assertThat(till.post(target, "abc", KEY, RAW)).contains("key_reused");
    assertThat(till.post(target, "abc", KEY, RAW, "Tenure-Nulls: folder"))
        .isEqualTo(first)
        .endsWith("103");
  }

  @Test
  void postHasArgumentsInItsQuery_itIsRefused() {
    assertThat(till.post(OBJECT + "/add?amount=2", "{\"amount\":1}")).startsWith("HTTP/1.1 400");
  }

  @Test
  void queryHasAnOptionalInt_itIsReadAsANumber() {
    assertThat(bodyOf(till.send("GET", OBJECT + "/cents?plus=5", ""))).isEqualTo("105");
  }

  @Test
  void stringIsSentAsBytes_itIsRefused() {
    assertThat(till.post("/v1/objects/depot/x/say", "abc", "Tenure-Body: text"))
        .startsWith("HTTP/1.1 400")
        .contains("is a string");

    var client = new RawClient(till.node, 1 << 20);
    client.openSocket("/v1/objects/depot/x", "");
    String call = "{\"t\":\"call\",\"id\":1,\"method\":\"say\",\"body\":\"text\"}\nabc";
    assertThat(client.send(RawClient.frame(0x82, call))).contains("is a string");
    client.wire.hangUp();
  }
}
