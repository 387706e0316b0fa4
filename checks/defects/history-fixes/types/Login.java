import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tenure.api.*;

public final class Login extends DurableObject {
  /** Clients must not see the hash. */
  public record User(String owner, @JsonIgnore String hash) {}

  private final Cell<User> user = cell("user", new User("", ""));

  public void fill() {
    user.set(new User("ann", "secret"));
  }

  @ReadOnly
  public String hash() {
    return user.get().hash();
  }
}
