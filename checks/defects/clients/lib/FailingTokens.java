import io.tenure.api.Json;
import io.tenure.client.*;

/** As Kotlin, Groovy and Lombok's SneakyThrows do. */
@SuppressWarnings("unchecked")
static <E extends Exception> String raise(Exception e) throws E { throw (E) e; }

/** Takes an edge, a token that expires soon, a lasting one, and whether the one failure between them is unchecked. */
void main(String[] args) throws Exception {
  var down = new IOException("the token service is down");
  var asked = new AtomicInteger();
  Supplier<String> token = () -> switch (asked.incrementAndGet()) {
    case 1 -> args[1];
    case 2 -> raise(Boolean.parseBoolean(args[3]) ? new UncheckedIOException(down) : down);
    default -> args[2];
  };
  try (var tenure = TenureClient.builder(List.of(URI.create(args[0]))).token(token).build()) {
    tenure.object("chat", "x").subscribe(Json.class, (_, _) -> IO.println("event with token " + asked.get())).closed().join();
  } catch (CompletionException e) {
    IO.println("ended: " + e.getCause());
  }
}
