import io.tenure.api.*;

/** A handler whose every response can be told from its request. */
public final class Mirror extends DurableObject {
  record Pour(String piece, int repeats, String path) implements Effect {
    @Override
    public String run(Context context) throws Exception {
      for (int i = 0; i < 4; i++) {
        context.write(piece.repeat(repeats));
        Thread.sleep(path.equals("/drip") ? 60_000 : 0);
      }
      if (path.equals("/spill")) {
        Thread.sleep(300);
        throw new Rejected("broken", "the rest of the body is missing");
      }
      return "";
    }
  }

  private final Cell<Long> count = cell("count", 0L);

  @Override
  protected void onEffect(EffectResult result) {}

  @Override
  protected WebResponse onRequest(WebRequest request) {
    String tag = request.parameter("tag").orElse("");
    int repeats = Integer.parseInt(request.parameter("repeats").orElse("1"));
    WebResponse response =
        switch (request.path()) {
          case "/echo" -> WebResponse.bytes(200, "text/plain", request.body());
          case "/repeat" -> WebResponse.text(200, tag.repeat(repeats));
          case "/status" -> WebResponse.empty(repeats);
          case "/header" -> WebResponse.text(200, tag).withHeader("x-long", tag.repeat(repeats));
          case "/events" -> WebResponse.events(lastEvent());
          case "/pour", "/spill", "/drip" -> streamOf(startEffect(new Pour(tag, repeats, request.path())), "text/plain");
          case "/add" -> {
            count.set(count.get() + 1);
            emit(tag);
            yield WebResponse.text(200, tag + count.get());
          }
          default -> WebResponse.empty(404);
        };
    return response.withHeader("x-tag", tag);
  }
}
