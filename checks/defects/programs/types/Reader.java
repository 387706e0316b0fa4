import io.tenure.api.*;

public final class Reader extends DurableObject {
  record Speak(int seconds) implements Effect {
    public Object run(Context context) throws Exception {
      for (int i = 0; i < seconds; i++) {
        context.write("word ");
        Thread.sleep(1000);
      }
      return "done";
    }
  }

  @Override
  protected WebResponse onRequest(WebRequest request) {
    return request.path().equals("/speak")
        ? streamOf(startEffect(new Speak(Integer.parseInt(request.query()))), "text/plain")
        : WebResponse.text(200, request.header("Idempotency-Key").orElse(""));
  }
}
