package io.tenure.security.certificates;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every revocation that a node has been shown. It forgets none, so neither another authority's list
 * nor an older or a missing one lets a certificate in again. Any thread may use it.
 */
public final class Revocations {
  private static final Logger log = LoggerFactory.getLogger(Revocations.class);
  private static final String SAVED_FILE = "revoked.crl";

  private volatile List<X509CRL> lists = List.of();
  private List<X509CRL> saved = List.of();

  /** Present exactly while another attempt to save is scheduled. */
  private volatile Optional<String> trouble = Optional.empty();

  /** Null until the node has its data folder. */
  private Path file;

  /** They take effect at once, even if they cannot be saved. */
  synchronized void addFrom(Path source) throws IOException, GeneralSecurityException {
    for (X509CRL next : PemFiles.revocationLists(source)) {
      if (lists.stream().noneMatch(known -> includes(known, next))) {
        lists =
            Stream.concat(lists.stream().filter(known -> !includes(next, known)), Stream.of(next))
                .toList();
      }
    }
    if (file != null && trouble.isEmpty()) {
      save();
    }
  }

  /** A full disk must not keep a renewed certificate out, so this tries again by itself. */
  private synchronized void save() {
    try {
      if (!Set.copyOf(saved).equals(Set.copyOf(lists))) {
        PemFiles.write(file, lists);
        saved = lists;
      }
      trouble = Optional.empty();
    } catch (IOException e) {
      if (trouble.isEmpty()) {
        log.warn("Cannot keep the revoked certificates in {}: {}", file, e.toString());
        trouble = Optional.of("cannot keep the revoked certificates in " + file + ": " + e);
      }
      CompletableFuture.delayedExecutor(1, SECONDS).execute(this::save);
    }
  }

  /** For an operator, while some revocation is not saved. */
  public Optional<String> trouble() {
    return trouble;
  }

  /** Adds those that earlier processes have saved in the node's data folder, and saves them all. */
  public synchronized void keepIn(Path folder) throws IOException, GeneralSecurityException {
    file = folder.resolve(SAVED_FILE);
    saved = PemFiles.revocationLists(file);
    addFrom(file);
  }

  boolean include(X509Certificate certificate) {
    return lists.stream().anyMatch(list -> list.isRevoked(certificate));
  }

  private static boolean includes(X509CRL list, X509CRL other) {
    Set<? extends X509CRLEntry> entries = other.getRevokedCertificates();
    return list.getIssuerX500Principal().equals(other.getIssuerX500Principal())
        && (entries == null
            || entries.stream()
                .allMatch(entry -> list.getRevokedCertificate(entry.getSerialNumber()) != null));
  }
}
