package io.tenure.tools;

import io.tenure.client.RemoteObject;
import io.tenure.client.TenureClient;
import java.net.URI;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The arguments that say which object is meant, and through which edges to reach it. */
final class Target {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Parameters(index = "0", paramLabel = "TYPE/NAME", description = "Such as counter/visits.")
  String object;

  @Option(
      names = "--edge",
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:TENURE_EDGES:-http://127.0.0.1:7400}",
      description = "Edges, nearest first. Default: TENURE_EDGES, or else http://127.0.0.1:7400.")
  List<URI> edges;

  TenureClient connect() {
    try {
      return TenureClient.builder(edges).build();
    } catch (IllegalArgumentException e) {
      throw mistake(e.getMessage());
    }
  }

  RemoteObject in(TenureClient client) {
    int slash = object.indexOf('/');
    if (slash < 0) {
      throw mistake("name the object as TYPE/NAME, such as counter/visits");
    }
    return client.object(object.substring(0, slash), object.substring(slash + 1));
  }

  ParameterException mistake(String message) {
    return new ParameterException(command.commandLine(), message);
  }
}
