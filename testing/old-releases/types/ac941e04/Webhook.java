package stored;

import io.tenure.api.*;

public final class Webhook extends Tally {
  @Override
  @Public(paths = "/hook")
  protected WebResponse onRequest(WebRequest request) {
    return WebResponse.json(200, add(request.text()));
  }
}
