package io.tenure.tools;

import io.tenure.api.Json;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.RefusedException;
import io.tenure.client.RemoteObject;
import io.tenure.client.TenureClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "call",
    description = "Calls an object's method, with retries, and prints the result as JSON.",
    footer = "%nFor example: ./tenure call chat/lobby post text=hello author=ada",
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:The call succeeded.",
      "1:It was refused, and had no effect.",
      "2:The command line is wrong.",
      "3:It may have been applied. Repeat it with the --key that is printed.",
      "4:It succeeded, but its result could not be written."
    })
final class CallCommand implements Callable<Integer> {
  @Mixin Target target;

  @Parameters(index = "1", paramLabel = "METHOD", description = "The method to call.")
  String method;

  @Parameters(
      index = "2..*",
      paramLabel = "NAME=VALUE",
      description =
          "The arguments. A value is JSON if it can be read as JSON, and otherwise a string."
              + " One JSON object may be given instead.")
  List<String> arguments = List.of();

  @Option(names = "--key", description = "The idempotency key. Default: a new one.")
  String key;

  @Option(names = "--home", paramLabel = "REGION", description = "Where to create a new object.")
  String home;

  // Makes sure that the call changes nothing, and needs no idempotency key. Off because most
  // methods write. Give it for a @ReadOnly method. Not measured, and no journal entry treats it.
  @Option(names = "--read", description = "Use GET, which only a read-only method answers.")
  boolean isRead;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to keep trying. Default: ${DEFAULT-VALUE}.")
  double timeoutSeconds = 15;

  @Override
  public Integer call() {
    try (TenureClient client = target.connect()) {
      RemoteObject object =
          target
              .in(client)
              .withKey(key)
              .withHome(home)
              .withTimeout(Duration.ofMillis(Math.round(timeoutSeconds * 1_000)));
      System.out.println(
          isRead
              ? object.read(method, namedArguments(), Json.class)
              : object.call(method, namedArguments(), Json.class));
      if (StandardOutput.isIncomplete()) {
        System.err.println("tenure: the call succeeded, but its result could not be written");
        return 4;
      }
      return 0;
    } catch (IllegalArgumentException e) {
      throw target.mistake(e.getMessage());
    } catch (RefusedException e) {
      System.err.println("tenure: " + e.getMessage());
      return 1;
    } catch (OutcomeUnknownException e) {
      System.err.println(
          "tenure: " + e.getMessage() + "; it is safe to repeat it with --key " + e.key());
      return 3;
    }
  }

  private Object namedArguments() {
    if (arguments.size() == 1 && arguments.getFirst().stripLeading().startsWith("{")) {
      return Json.parse(arguments.getFirst());
    }
    var named = new LinkedHashMap<String, Object>();
    for (String argument : arguments) {
      String[] parts = argument.split("=", 2);
      if (parts.length != 2 || named.containsKey(parts[0])) {
        throw target.mistake("give each argument once, as NAME=VALUE: " + argument);
      }
      named.put(parts[0], jsonOrString(parts[1]));
    }
    return named;
  }

  private static Object jsonOrString(String text) {
    try {
      return Json.parse(text);
    } catch (IllegalArgumentException _) {
      return text;
    }
  }
}
