import io.tenure.api.*;

/** The script makes its releases by replacing the marked places. */
public final class Club extends DurableObject {
  public static final class Role {
    final String label;
    private Role(String label) { this.label = label; }
  }

  static final class Roles {
    static final Role GUEST = new Role("guest");
    static final Role EDITOR = new Role("editor");

    static Role named(String label) { return label.equals("guest") ? GUEST : EDITOR; }
  }

  static final Role DEFAULT_ROLE = Roles.named(/*default*/ "guest");

  private final Cell<Role> role = cell("role", Role.class);

  public void fill() { role.set(Roles.GUEST); }

  @ReadOnly public String role() { return role.get().label; }
}
