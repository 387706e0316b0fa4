package io.tenure.system.apps;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.Failure;
import io.tenure.api.Internal;
import io.tenure.api.Public;
import io.tenure.api.ReadOnly;
import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.URI;
import java.time.Duration;
import java.util.HexFormat;

/** Does all that would otherwise need a second service, for {@link NoSecondServiceTest}. */
public final class Kiosk extends DurableObject {
  private final Cell<String> notes = cell("notes", "");
  private final Cell<Long> ticksLeft = cell("ticksLeft", 0L);
  private final DurableMap<byte[]> files = map("files", byte[].class);

  /** Emits the lines that a server streams. */
  record Relay(String url) implements Effect {
    @Override
    public Object run(Context context) throws Exception {
      try (var lines =
          new BufferedReader(new InputStreamReader(URI.create(url).toURL().openStream(), UTF_8))) {
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
          context.emit(line);
        }
      }
      return null;
    }
  }

  @Override
  @Public(paths = {"/webhook", "/shared/*"})
  protected WebResponse onRequest(WebRequest request) {
    if (request.path().equals("/webhook")) {
      note(HexFormat.of().formatHex(request.body()) + request.header("Signature").orElseThrow());
      return WebResponse.empty(204);
    }
    byte[] file = files.get(request.segments().getLast());
    return file == null
        ? WebResponse.text(503, "not yet")
        : WebResponse.bytes(200, "text/html", file);
  }

  public byte[] put(String name, byte[] data) {
    files.put(name, data);
    emit(data);
    return data;
  }

  public String say(String text) {
    emit(text);
    return text;
  }

  public String relay(String url) {
    return startEffect(new Relay(url));
  }

  /** Returns the number of the last event. */
  public long cancel(String key) {
    cancelEffect(key);
    return lastEvent();
  }

  @Override
  protected void onEffect(EffectResult result) {
    note(result.failure().map(Failure::code).orElse("done") + " after " + lastEvent());
  }

  /** Has another object keep an id, and then waits until the gate has a note. */
  public String reserve(String keeper, String gate) {
    String id = randomId();
    object(Kiosk.class, keeper).independently().call(Kiosk::note, id);
    for (int i = 0; i < 90 && object(Kiosk.class, gate).call(Kiosk::notes).isEmpty(); i++) {
      // Each call takes a round trip between regions.
    }
    return id;
  }

  public void tick(long count) {
    ticksLeft.set(count);
    setAlarm("tick", now());
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    emit(Duration.between(alarm.time(), now()).toMillis());
    if (ticksLeft.update(it -> it - 1) > 0) {
      setAlarm("tick", alarm.time().plusMillis(50));
    }
  }

  @Internal
  public void note(String text) {
    notes.update(it -> it + text);
  }

  public void open() {
    note("open");
  }

  @ReadOnly
  public String notes() {
    return notes.get();
  }
}
