package io.tenure.security.certificates;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Files;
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
  private static final String DAMAGED_FILE = SAVED_FILE + ".damaged";

  private volatile List<X509CRL> lists = List.of();

  /** Present exactly while another attempt to save is scheduled. */
  private volatile Optional<String> trouble = Optional.empty();

  /** Null until the node has its data folder. */
  private volatile Path file;

  /** They take effect at once, even if they cannot be saved. */
  synchronized void addFrom(Path source) throws IOException, GeneralSecurityException {
    add(PemFiles.revocationLists(source));
    if (file != null && trouble.isEmpty()) {
      save();
    }
  }

  private void add(List<X509CRL> more) {
    for (X509CRL next : more) {
      if (lists.stream().noneMatch(known -> includes(known, next))) {
        lists =
            Stream.concat(lists.stream().filter(known -> !includes(next, known)), Stream.of(next))
                .toList();
      }
    }
  }

  /** A full disk must not keep a renewed certificate out, so this tries again by itself. */
  private synchronized void save() {
    try {
      List<X509CRL> saved = readSaved();
      add(saved);
      if (!Set.copyOf(saved).equals(Set.copyOf(lists))) {
        PemFiles.write(file, lists);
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

  private List<X509CRL> readSaved() throws IOException {
    try {
      return PemFiles.revocationLists(file);
    } catch (GeneralSecurityException e) {
      log.warn("Setting {} aside: {}", file, e.toString());
      Files.move(file, file.resolveSibling(DAMAGED_FILE), REPLACE_EXISTING);
      return List.of();
    }
  }

  /** For an operator, while some revocation is not saved, or may have been forgotten. */
  public Optional<String> trouble() {
    return trouble.or(
        () ->
            Optional.ofNullable(file)
                .map(it -> it.resolveSibling(DAMAGED_FILE))
                .filter(Files::exists)
                .map(
                    it ->
                        "saved revocations were lost. See that ca.crl has all, and delete " + it));
  }

  /** Adds those that earlier processes have saved in the node's data folder, and saves them all. */
  public synchronized void keepIn(Path folder) {
    file = folder.resolve(SAVED_FILE);
    save();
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
