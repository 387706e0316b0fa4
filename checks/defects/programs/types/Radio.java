import io.tenure.api.*;

public final class Radio extends DurableObject {
  record Play(int kib) implements Effect {
    public Object run(Context context) throws Exception {
      for (int i = 0; i < kib; i += 16) {
        if (!context.write(new byte[16 << 10])) return "the client has gone";
      }
      return "played";
    }
  }

  private final Cell<String> status = cell("status", "playing");

  @Override
  protected WebResponse onRequest(WebRequest request) {
    return streamOf(startEffect(new Play(Integer.parseInt(request.query()))), "audio/mpeg");
  }

  @Override
  protected void onEffect(EffectResult result) {
    status.set(result.failure().map(Failure::code).orElseGet(() -> result.value().as(String.class)));
  }

  @ReadOnly
  public String status() {
    return status.get();
  }
}
