import io.tenure.api.*;

public final class Porter extends DurableObject {
  @Override
  protected void onConnect(Connection connection) {
    if (Integer.parseInt(connection.parameters().get("ticket")) != 7) {
      throw new Rejected("no such ticket");
    }
  }
}
