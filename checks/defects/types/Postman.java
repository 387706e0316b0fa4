import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.util.List;

/** Sends parcels, and refuses them until it has been opened. It has no {@code onUndelivered}. */
public final class Postman extends DurableObject {
  private final Cell<Boolean> isOpen = cell("open", false);
  private final DurableLog<String> parcels = log("parcels", String.class);

  public void post(String to, int count) {
    for (int i = 1; i <= count; i++) {
      object(Postman.class, to).send(Postman::take, "parcel " + i);
    }
  }

  public void take(String parcel) {
    if (!isOpen.get()) {
      throw new Rejected("closed", "nobody is at home");
    }
    parcels.append(parcel + " from " + callingObject().orElseThrow().name());
  }

  public void open() {
    isOpen.set(true);
  }

  @ReadOnly
  public List<String> parcels() {
    return parcels.last(Integer.MAX_VALUE);
  }
}
