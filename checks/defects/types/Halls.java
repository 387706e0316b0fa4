import io.tenure.api.*;
import java.time.*;
import java.util.*;

public final class Halls {
  public abstract static class Base extends DurableObject {
    final DurableLog<String> posts = log("posts", String.class);
    final DurableMap<Boolean> here = map("here", Boolean.class);
    final DurableMap<Boolean> admitted = map("admitted", Boolean.class);
    final DurableLog<String> wrong = log("wrong", String.class);

    public long post(String id) {
      posts.append(id);
      return emit(id);
    }

    /** Posts from an alarm. */
    public void postLater(String id, long millis) {
      setAlarm(id, now().plusMillis(millis));
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      post(alarm.name());
    }

    @ReadOnly
    public Map<String, Object> state() {
      return Map.of("posts", posts.last(100000), "here", here.all().keySet(), "wrong", wrong.last(20));
    }
  }

  public static final class Hall extends Base {}

  public static final class HookedHall extends Base {
    @Override
    protected void onConnect(Connection connection) {
      if (!connection.parameters().containsKey("quiet")) {
        if (admitted.containsKey(connection.socket())) {
          wrong.append("admitted twice: " + connection.socket());
        }
        admitted.put(connection.socket(), true);
      }
      sendTo(connection.socket(), connection.socket());
    }

    @Override
    protected void onPresence(Presence change) {
      if (change.first()) {
        here.clear();
      }
      for (String id : change.left()) {
        if (!here.containsKey(id)) {
          wrong.append("left without joining: " + id);
        }
        here.remove(id);
      }
      for (String id : change.joined()) {
        if (here.containsKey(id)) {
          wrong.append("joined twice: " + id);
        }
        here.put(id, true);
      }
      if (here.all().size() != change.count()) {
        wrong.append("count " + change.count() + " for " + here.all().keySet());
      }
    }
  }
}
