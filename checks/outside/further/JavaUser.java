import io.tenure.client.*;
import java.time.Duration;
import java.util.*;

/**
 * Uses the Java client for clients.js. Its arguments are the edges and a tape's name. Each line of its input, "ID MILLISECONDS KEY", asks for
 * one call, with "-" for no key. It prints "ID ok NUMBER", "ID refused CODE" or "ID unknown KEY", and "event NUMBER ID" for each event.
 */
public final class JavaUser {
  public static void main(String[] arguments) {
    RemoteObject tape = TenureClient.of(arguments[0].split(",")).object("tape", arguments[1]);
    tape.subscribeAfter(0, String.class, (id, number) -> System.out.println("event " + number + " " + id));
    for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
      String[] words = input.nextLine().split(" ");
      Thread.startVirtualThread(() -> System.out.println(words[0] + " " + append(tape, words[0], Long.parseLong(words[1]), words[2])));
    }
    System.exit(0);
  }

  private static String append(RemoteObject tape, String id, long millis, String key) {
    try {
      return "ok " + (key.equals("-") ? tape : tape.withKey(key)).withTimeout(Duration.ofMillis(millis)).call("append", Map.of("id", id), Long.class);
    } catch (RefusedException e) {
      return "refused " + e.code();
    } catch (OutcomeUnknownException e) {
      return "unknown " + e.key();
    } catch (RuntimeException e) {
      return "threw " + e;
    }
  }
}
