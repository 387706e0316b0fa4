package io.tenure.net;

import io.tenure.wire.Formats;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The line of plain text with which each end opens a connection, such as {@code TENURE/2-3+TLS
 * a-1}: the versions of the protocol that the build speaks, whether TLS follows, and the node's id.
 * It comes before TLS and before any protobuf, so two nodes that cannot work together can both say
 * why, however much else differs between them. Its form must therefore never change.
 */
record Preface(int oldestVersion, int newestVersion, boolean usesTls, String node) {
  /** Each of the {@link Formats} has a version, whose number is higher by this. */
  private static final int VERSION_LEAD = 2;

  static final int OLDEST_VERSION = versionOf(Formats.OLDEST_SERVED);
  static final int NEWEST_VERSION = versionOf(Formats.NEWEST);

  private static final Pattern FORM =
      Pattern.compile("TENURE/([0-9]{1,4})(?:-([0-9]{1,4}))?(\\+TLS)? ([A-Za-z0-9._-]{1,63})");

  static Preface ofThisBuild(String node, boolean usesTls) {
    return new Preface(OLDEST_VERSION, NEWEST_VERSION, usesTls, node);
  }

  private static int versionOf(int format) {
    return Math.max(format, Formats.OLDEST_SERVED) + VERSION_LEAD;
  }

  int newestFormat() {
    return newestVersion - VERSION_LEAD;
  }

  /** This preface for a node that no longer speaks the versions from before a format. */
  Preface requiring(int format) {
    return new Preface(versionOf(format), newestVersion, usesTls, node);
  }

  /** The line comes without its end. */
  static Optional<Preface> parse(String line) {
    Matcher parts = FORM.matcher(line);
    if (!parts.matches()) {
      return Optional.empty();
    }
    int oldest = Integer.parseInt(parts.group(1));
    int newest = parts.group(2) == null ? oldest : Integer.parseInt(parts.group(2));
    return Optional.of(new Preface(oldest, newest, parts.group(3) != null, parts.group(4)));
  }

  String line() {
    return "TENURE/%s%s %s".formatted(versions(), usesTls ? "+TLS" : "", node);
  }

  boolean isTooOldFor(Preface other) {
    return newestVersion < other.oldestVersion;
  }

  /** Why this node cannot work with the other, in words for an operator. */
  Optional<String> objectionTo(Preface other) {
    if (Math.max(oldestVersion, other.oldestVersion)
        > Math.min(newestVersion, other.newestVersion)) {
      return Optional.of(
          "%s speaks protocol version %s and this build speaks %s, so they cannot share a cluster"
                  .formatted(other.node, other.versions(), versions())
              + (other.isTooOldFor(this) ? ". " + OlderPeers.ADVICE : ""));
    }
    if (usesTls != other.usesTls) {
      return Optional.of(
          usesTls
              ? other.node + " has no certificate, and this node requires one (--tls-dir)"
              : other.node + " requires a certificate, and this node has none (--tls-dir)");
    }
    return Optional.empty();
  }

  private String versions() {
    return oldestVersion == newestVersion
        ? Integer.toString(oldestVersion)
        : oldestVersion + "-" + newestVersion;
  }
}
