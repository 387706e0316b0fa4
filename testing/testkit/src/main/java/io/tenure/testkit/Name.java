package io.tenure.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.UUID;

/** Names one object, and makes calls to it. */
public record Name(String type, String name) {
  /** A name that nobody has used, so that tests can share a cluster. */
  public static Name fresh(String type) {
    return new Name(type, UUID.randomUUID().toString());
  }

  public Call post(String method, String jsonArguments) {
    return Call.of("POST", path() + "/" + method).withBody(jsonArguments);
  }

  /** A read-only call; the method may be followed by a query. */
  public Call get(String method) {
    return Call.of("GET", path() + "/" + method);
  }

  public String path() {
    return "/v1/objects/" + type + "/" + encodedName();
  }

  public String adminPath() {
    return "/v1/admin/objects/" + type + "/" + encodedName();
  }

  private String encodedName() {
    return URLEncoder.encode(name, UTF_8).replace("+", "%20");
  }
}
