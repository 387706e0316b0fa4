package io.tenure.tools;

import io.tenure.api.spi.TextFiles;
import io.tenure.client.RemoteObject;
import io.tenure.client.TenureClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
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

  // Gets calls past an edge that demands tokens. Off because only the caller has one. Set it if the
  // edges have --jwt-keys or --jwt-secret-file. Not measured. No journal entry treats this option;
  // journal/security-at-the-edge.md has the edge's side.
  @Option(
      names = "--token",
      defaultValue = "${env:TENURE_TOKEN}",
      description = "The bearer token. Default: TENURE_TOKEN, which other users cannot see.")
  String token;

  // Trusts a private certificate authority. Off because the usual list covers public ones. Set it
  // if the nodes' HTTPS certificates come from your own, such as ./tenure cert. Not measured, and
  // no journal entry treats it.
  @Option(
      names = "--ca",
      paramLabel = "FILE",
      defaultValue = "${env:TENURE_CA}",
      description = "Trust only these PEM certificates. Default: TENURE_CA, or else the JVM's.")
  Path authorities;

  TenureClient connect() {
    try {
      return TenureClient.builder(edges)
          .token(() -> token)
          .tls(authorities == null ? null : trusting(authorities))
          .build();
    } catch (IllegalArgumentException e) {
      throw mistake(e.getMessage());
    } catch (IOException | GeneralSecurityException e) {
      throw mistake("cannot use --ca " + authorities + ": " + e);
    }
  }

  private static SSLContext trusting(Path pemFile) throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream in = TextFiles.openPem(pemFile)) {
      for (var certificate : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        store.setCertificateEntry(Integer.toString(store.size()), certificate);
      }
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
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
