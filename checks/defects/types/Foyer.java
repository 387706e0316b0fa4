import io.tenure.api.*;

/** Tells its doorman of each socket that comes in. */
public final class Foyer extends DurableObject {
  private final Cell<String> doorman = cell("doorman", String.class);

  @Override
  protected void onConnect(Connection connection) {
    if (connection.parameters().containsKey("doorman")) {
      doorman.set(connection.socket());
    } else {
      sendTo(doorman.get(), connection.socket());
    }
  }
}
