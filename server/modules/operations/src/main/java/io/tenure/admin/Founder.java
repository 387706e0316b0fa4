package io.tenure.admin;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Founds a cluster through its nodes' HTTP ports, for {@code init}, {@code restore} and {@code
 * dev}.
 */
public final class Founder {
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final int REFUSED = 409;

  /** For three coordinators to open their disks and elect a leader, on a busy machine too. */
  private static final Duration LONGEST_FOUNDING = Duration.ofMinutes(2);

  /** Its message is for the operator. */
  public static final class NotFounded extends Exception {
    NotFounded(String message) {
      super(message);
    }
  }

  /**
   * A cluster that exists.
   *
   * @param isNew whether this founder was among those that ordered it
   */
  public record Cluster(String id, boolean isNew) {}

  private final List<Contact> contacts;
  private final boolean isForRestore;

  Founder(List<Contact> contacts, boolean isForRestore) {
    this.contacts = contacts;
    this.isForRestore = isForRestore;
  }

  public static Founder at(
      List<URI> urls, Function<URI, AdminCredentials> credentials, boolean isForRestore) {
    return new Founder(
        urls.stream().map(url -> Contact.at(url, credentials.apply(url))).toList(), isForRestore);
  }

  /**
   * Repeats the request until the cluster exists. After a failure it turns to the next node.
   *
   * @param patience how long to wait for nodes that are silent, as they are while they start
   */
  public Cluster found(Duration patience) throws NotFounded, InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    boolean hasOrdered = false;
    for (int failures = 0; ; Thread.sleep(PAUSE)) {
      String obstacle = "the coordinators have elected no leader";
      try {
        Optional<String> id = contacts.get(failures % contacts.size()).init(isForRestore);
        if (id.isPresent()) {
          return new Cluster(id.get(), hasOrdered);
        } else if (!hasOrdered) {
          hasOrdered = true;
          deadlineNanos = System.nanoTime() + LONGEST_FOUNDING.toNanos();
        }
      } catch (Contact.Failure e) {
        // A node also refuses in the moment when its seeds have the wanted map, and it has not.
        boolean mayBeJoining = e.status == REFUSED && (hasOrdered || isForRestore);
        if (!e.isPassing() && !mayBeJoining) {
          throw new NotFounded(e.getMessage());
        }
        failures++;
        obstacle = e.getMessage();
      }
      if (System.nanoTime() - deadlineNanos >= 0 && (hasOrdered || failures >= contacts.size())) {
        throw new NotFounded(
            hasOrdered
                ? "the founding has begun, but %s. Run this command again".formatted(obstacle)
                : obstacle);
      }
    }
  }

  /**
   * For a founder that was given all of a cluster's nodes, a coordinator first. It orders a
   * founding if each says that it knows no cluster. Call it until it returns the id of the cluster,
   * when one does know.
   */
  public Optional<String> foundUnlessKnown() throws NotFounded, InterruptedException {
    try {
      for (Contact contact : contacts) {
        Optional<String> id = contact.clusterId();
        if (id.isPresent()) {
          return id;
        }
      }
      return contacts.getFirst().init(isForRestore);
    } catch (Contact.Failure e) {
      // Nodes that refuse may yet join the cluster that they know of, and their /readyz says so.
      if (e.isPassing() || e.status == REFUSED) {
        return Optional.empty();
      }
      throw new NotFounded(e.getMessage());
    }
  }
}
