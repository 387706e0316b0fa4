import io.tenure.api.*;
import java.util.*;

public final class Page extends DurableObject {
  public record Article(String title, Map<String, Object> metadata) {}

  private final Cell<Article> article = cell("article", Article.class);

  public void publish(String title) {
    article.set(new Article(title, Map.of("author", Map.of("@type", "Person", "name", "Ann"))));
  }

  @ReadOnly
  public String title() {
    return article.get().title();
  }
}
