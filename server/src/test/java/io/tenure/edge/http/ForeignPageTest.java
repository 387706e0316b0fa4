package io.tenure.edge.http;

import static io.tenure.edge.http.Conversation.UPGRADE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests as browsers send them for web pages, through the real pipeline into a whole node. */
class ForeignPageTest {
  private static final String HERE = "Host: 127.0.0.1:7400";
  private static final String APP = "Origin: https://app.example";
  private static final String ADD = "POST /v1/objects/counter/x/add";
  private static final String GET = "GET /v1/objects/counter/x/get";
  private static final String SOCKET = "GET /v1/objects/counter/x";
  private static final String ONE = "{'by':1}";
  private static final String OK = "HTTP/1.1 200";
  private static final String FORBIDDEN = "HTTP/1.1 403";

  private final OneNode node = new OneNode();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Origin: https://foreign.example",
        "Origin: null",
        "Origin: ws://foreign.example",
        "Origin: http://127.0.0.1:8080",
        "Origin: http://127.0.0.1",
        "Origin: http://127.0.0.1:7400.foreign.example",
        "Origin: http://127.0.0.1:7400@foreign.example",
        "Origin: https://app.example.foreign.example",
        "Origin: http://app.example",
        "Origin: https://foreign.example\nReferer: http://127.0.0.1:7400/",
        "Sec-Fetch-Site: cross-site\nSec-Fetch-Dest: image",
        "Sec-Fetch-Site: cross-site\nSec-Fetch-Dest: document",
        "Sec-Fetch-Site: same-site",
        "Referer: https://foreign.example/http://127.0.0.1:7400"
      })
  void aPageIsForeign_nothingThatItSendsHasAnEffect(String page) {
    allow("https://app.example");

    assertThat(
            List.of(
                request(ADD, ONE, HERE, page),
                request(GET, "", HERE, page),
                request(SOCKET, "", HERE, page, UPGRADE),
                request("GET /yjs/room", "", HERE, page, UPGRADE),
                request("POST /v1/admin/vouch", "", HERE, page),
                request("POST /v1/admin/nodes/a-1/drain", "", HERE, page),
                request("GET /v1/admin/status", "", HERE, page),
                preflight("/v1/objects/counter/x/add", page)))
        .allSatisfy(
            answer ->
                assertThat(answer)
                    .startsWith(FORBIDDEN)
                    .contains("'forbidden'", "'applied':'no'")
                    .doesNotContain("access-control"));
    assertThat(request("GET /v1/admin/objects/counter/x", "")).contains("'home':null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HERE,
        HERE + "\nOrigin: http://127.0.0.1:7400",
        HERE + "\nSec-Fetch-Site: same-origin",
        HERE + "\nSec-Fetch-Site: none",
        HERE + "\nReferer: http://127.0.0.1:7400/demo/?room=1",
        "Host: LocalHost:7400\nOrigin: http://localhost:7400",
        "Host: [::1]:7400\nOrigin: http://[::1]:7400",
        HERE + "\nOrigin: ws://127.0.0.1:7400",
        "Host: localhost\nOrigin: wss://localhost:443",
        "Host: localhost:443\nOrigin: https://localhost"
      })
  void aRequestIsFromNoPageOrTheNodesOwn_itIsServed(String headers) {
    assertThat(request(ADD, ONE, headers)).startsWith(OK).doesNotContain("access-control");
    assertThat(request(SOCKET, "", headers, UPGRADE)).contains("'hello'");
    assertThat(request("POST /v1/admin/vouch", "", headers)).startsWith(OK);
  }

  @Test
  void aForeignPageLinksToAPageOfTheNode_itOpensButNotInAFrame() {
    String link = "Sec-Fetch-Site: cross-site\nSec-Fetch-Dest: ";

    assertThat(request("GET /healthz", "", HERE, link + "document")).startsWith(OK);
    assertThat(request("GET /healthz", "", HERE, link + "iframe")).startsWith(FORBIDDEN);
  }

  @Test
  void aForeignPageUsesTheConsole_itMayLinkToItButNeverFrameIt() {
    String link = "Sec-Fetch-Site: cross-site\nSec-Fetch-Dest: ";

    assertThat(request("GET /console", "", HERE, link + "iframe")).startsWith(FORBIDDEN);
    assertThat(request("GET /console/main.js", "", HERE, link + "script")).startsWith(FORBIDDEN);
    // Where a browser does not say that it wants a frame, it obeys this header.
    assertThat(request("GET /console", "", HERE, link + "document"))
        .startsWith(OK)
        .contains("frame-ancestors 'none'");
  }

  @Test
  void anOriginIsListed_itMayCallAndReadEveryAnswer() {
    allow("HTTPS://App.example:443/");
    String readable = "access-control-allow-origin: https://app.example\r\n";
    String asked = "\nAccess-Control-Request-Headers: content-type,idempotency-key";

    assertThat(preflight("/v1/objects/counter/x/add", APP + asked))
        .startsWith(OK)
        .contains(readable, "allow-headers: content-type,idempotency-key\r\n");
    assertThat(request(ADD, ONE, HERE, APP))
        .contains(readable, "vary: Origin", "expose-headers: Tenure-Owner")
        .endsWith("\n1");
    assertThat(request(ADD, "{", HERE, APP)).contains(readable, "'bad_request'");
    assertThat(request(ADD, " ".repeat(2 << 20), HERE, APP)).contains(readable, "'too_large'");
    assertThat(request(SOCKET, "", HERE, APP, UPGRADE)).contains("'hello'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"https://app.example", "*"})
  void anAllowedPageSendsABeacon_itsPreflightAllowsCredentials(String allowed) {
    allow(allowed);

    for (String path : List.of("/v1/objects/counter/x/add", "/v1/http/counter/x/save")) {
      assertThat(preflight(path, APP + "\nAccess-Control-Request-Headers: content-type"))
          .startsWith(OK)
          .contains(
              "allow-origin: https://app.example\r\n",
              "allow-credentials: true\r\n",
              "allow-methods: POST\r\n",
              "allow-headers: content-type\r\n");
    }
  }

  @Test
  void aPageSendsCredentials_onlyOneThatIsListedByNameReadsTheAnswer() {
    allow("*");
    assertThat(request(GET, "", HERE, APP)).startsWith(OK).doesNotContain("allow-credentials");

    allow("https://app.example");
    assertThat(request(GET, "", HERE, APP)).contains("allow-credentials: true");
  }

  @Test
  void aConnectionCarriesAnotherPagesRequestNext_thatGetsNoCorsHeaders() {
    allow("https://app.example");
    var browser = new Conversation(node);
    browser.send(GET, "", HERE, APP).hear();

    assertThat(browser.send(GET, "", HERE, "Origin: https://foreign.example").hear())
        .doesNotContain("access-control");
  }

  @ParameterizedTest
  @ValueSource(strings = {"https://app.example", "*"})
  void anOriginIsAllowed_itStillCannotChangeTheCluster(String allowed) {
    allow(allowed);

    assertThat(request(ADD, ONE, HERE, APP)).contains("allow-origin: " + allowed).startsWith(OK);
    assertThat(request("GET /v1/admin/objects/counter/x", "", HERE, APP)).startsWith(OK);
    assertThat(request("POST /v1/admin/vouch", "", HERE, APP)).startsWith(FORBIDDEN);
    assertThat(request("DELETE /v1/admin/nodes/a-1", "", HERE, APP)).startsWith(FORBIDDEN);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"rebound.example", "127.0.0.1.rebound.example", "localhost.rebound.example."})
  void aForeignNameIsReboundToLoopback_itsPagesCanNeitherWriteNorRead(String name) {
    String host = "Host: " + name + ":7400";
    String origin = "Origin: http://" + name + ":7400";

    assertThat(request(ADD, ONE, host, origin)).startsWith(FORBIDDEN).contains("--allow-host");
    assertThat(request(SOCKET, "", host, origin, UPGRADE)).startsWith(FORBIDDEN);
    assertThat(request(GET, "", host)).startsWith(FORBIDDEN);
  }

  @Test
  void theNodeMayHaveNamesThatItDoesNotKnow_programsMayUseThemButPagesMayNot() {
    node.origins = new OriginPolicy(List.of(), new HostNames(Set.of("A-1.example:7500"), false));

    assertThat(request(ADD, ONE, "Host: other.example")).startsWith(OK);
    assertThat(request(ADD, ONE, "Host: other.example", "Origin: http://other.example"))
        .startsWith(FORBIDDEN);
    assertThat(request(ADD, ONE, "Host: a-1.example", "Origin: https://a-1.example"))
        .startsWith(OK);
  }

  @Test
  void aReboundPageHidesItsReferer_itStillCannotRead() {
    node.origins = new OriginPolicy(List.of(), new HostNames(Set.of("a-1.example"), false));
    String rebound = "Host: rebound.example";

    assertThat(request(GET, "", rebound, "Accept-Language: en")).startsWith(FORBIDDEN);
    assertThat(request(GET, "", rebound, "Accept-Language:")).startsWith(FORBIDDEN);
    assertThat(request(GET, "", "Host: a-1.example", "Accept-Language: en")).startsWith(OK);
    assertThat(request(GET, "", rebound, "Accept-Language: *", "Sec-Fetch-Mode: cors"))
        .as("from Node's fetch")
        .startsWith(OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"app.example", "null", "https://app.example/chat", "https://*.example"})
  void anAllowedOriginIsMalformed_itIsRefusedAtTheStart(String origin) {
    assertThatIllegalArgumentException().isThrownBy(() -> allow(origin));
  }

  private void allow(String origin) {
    node.origins = new OriginPolicy(List.of(origin), HostNames.LOOPBACK);
  }

  private String preflight(String path, String page) {
    return request("OPTIONS " + path, "", HERE, page, "Access-Control-Request-Method: POST");
  }

  private String request(String request, String body, String... headers) {
    return new Conversation(node).send(request, body, headers).hear();
  }
}
