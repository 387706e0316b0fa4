import io.tenure.api.*;

public final class Usher extends DurableObject {
  @Override
  protected void onConnect(Connection connection) {}

  public void announce(String text) {
    emit(text);
  }

  public void dawdle() throws InterruptedException {
    Thread.sleep(60_000);
  }
}
