import io.tenure.api.*;
import java.util.*;

/** The scripts remove members of its record, by the text of their declarations. */
public final class Member extends DurableObject {
  public sealed interface Payment permits Card, Cash {}

  public record Card(String number) implements Payment {}

  public record Cash() implements Payment {}

  /** Code tells UNLIMITED by its identity. */
  public static final class Quota {
    public static final Quota UNLIMITED = new Quota(0);
    private final int most;

    private Quota(int most) {
      this.most = most;
    }

    public static Quota of(int most) {
      return new Quota(most);
    }
  }

  public record Profile(String name, Quota quota/*payment*/, Payment payment/**//*visits*/, int visits/**/) {}

  private final Cell<Profile> profile = cell("profile", Profile.class);

  public void join(String name) {
    profile.set(new Profile(name, Quota.UNLIMITED/*payment*/, new Card("4242")/**//*visits*/, 0/**/));
  }

  @ReadOnly
  public String owner() {
    return profile.get().name();
  }

  @ReadOnly
  public boolean mayUpload(Optional<Integer> files) {
    Quota quota = profile.get().quota();
    return quota == Quota.UNLIMITED || files.orElse(1) <= quota.most;
  }
}
