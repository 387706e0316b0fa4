import io.tenure.api.*;
import java.util.*;

/** Sends ordinary values to another object, which stores what has arrived. */
public final class Registrar extends DurableObject {
  public static final class Login {
    private String password;

    public void setPassword(String plain) {
      password = "hash(" + plain + ")";
    }
  }

  public static final class Card {
    private String number;

    public String getNumber() {
      return "****" + number.substring(number.length() - 4);
    }
  }

  public record Comment(String html) {
    public Comment {
      html = html.replace("&", "&amp;");
    }
  }

  public enum Stage {
    QUEUED,
    RUNNING;

    @Override
    public String toString() {
      return "In progress";
    }
  }

  public record Plain(String text) {}

  private final DurableMap<String> arrived = map("arrived", String.class);

  /** Describes what it has sent. */
  public String send(String what) {
    var other = object(Registrar.class, "receiver");
    switch (what) {
      case "setter" -> {
        var login = new Login();
        login.setPassword("secret");
        other.send(Registrar::login, login);
        return login.password;
      }
      case "getter" -> {
        var card = new Card();
        card.number = "4111111111111111";
        other.send(Registrar::card, card);
        return card.number;
      }
      case "constructor" -> {
        var comment = new Comment("a & b");
        other.send(Registrar::comment, comment);
        return comment.html();
      }
      case "enum" -> {
        other.send(Registrar::stage, Stage.RUNNING);
        return Stage.RUNNING.name();
      }
      case "queue" -> {
        Queue<Integer> jobs = new PriorityQueue<>();
        List.of(5, 1, 4, 2, 3).forEach(jobs::add);
        other.send(Registrar::jobs, jobs);
        return drain(jobs);
      }
      default -> {
        other.send(Registrar::plain, new Plain("a & b"));
        return "a & b";
      }
    }
  }

  public void login(Login login) {
    arrived.put("setter", login.password);
  }

  public void card(Card card) {
    arrived.put("getter", card.number);
  }

  public void comment(Comment comment) {
    arrived.put("constructor", comment.html());
  }

  public void stage(Stage stage) {
    arrived.put("enum", stage.name());
  }

  public void jobs(Queue<Integer> jobs) {
    arrived.put("queue", drain(jobs));
  }

  public void plain(Plain plain) {
    arrived.put("plain", plain.text());
  }

  @ReadOnly
  public Map<String, String> arrived() {
    return arrived.all();
  }

  private static String drain(Queue<Integer> jobs) {
    var order = new ArrayList<Integer>();
    while (!jobs.isEmpty()) {
      order.add(jobs.poll());
    }
    return order.toString();
  }
}
