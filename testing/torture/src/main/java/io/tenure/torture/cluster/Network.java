package io.tenure.torture.cluster;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** Which node's bytes reach which. The proxies ask before they pass anything on. */
public final class Network {
  private record Link(String from, String to) {}

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition healed = lock.newCondition();
  private final Set<Link> cuts = new HashSet<>();
  private final Set<Link> refused = new HashSet<>();
  private final Set<String> lost = new HashSet<>();

  public void cutOneWay(Collection<String> senders, Collection<String> receivers) {
    change(() -> cuts.addAll(links(senders, receivers)));
  }

  public void cut(Collection<String> these, Collection<String> those) {
    cutOneWay(these, those);
    cutOneWay(those, these);
  }

  /** New connections between these and those are reset, whichever side dials. */
  void refuse(Collection<String> these, Collection<String> those) {
    change(() -> refused.addAll(links(these, those)));
    change(() -> refused.addAll(links(those, these)));
  }

  boolean refuses(String dialer, String node) {
    lock.lock();
    try {
      return refused.contains(new Link(dialer, node));
    } finally {
      lock.unlock();
    }
  }

  /** Nothing more is heard of this node, not even that its connections closed. Never heals. */
  void lose(String node) {
    change(() -> lost.add(node));
  }

  public void heal() {
    change(cuts::clear);
    change(refused::clear);
  }

  /** Heals the links between these and those alone. */
  public void heal(Collection<String> these, Collection<String> those) {
    change(() -> cuts.removeAll(links(these, those)));
    change(() -> cuts.removeAll(links(those, these)));
  }

  /** Whether nothing passes between these and those, either way. */
  public boolean separates(Collection<String> these, Collection<String> those) {
    lock.lock();
    try {
      return cuts.containsAll(links(these, those)) && cuts.containsAll(links(those, these));
    } finally {
      lock.unlock();
    }
  }

  void awaitPassage(String from, String to) throws InterruptedException {
    var link = new Link(from, to);
    lock.lockInterruptibly();
    try {
      while (cuts.contains(link) || lost.contains(from) || lost.contains(to)) {
        healed.await();
      }
    } finally {
      lock.unlock();
    }
  }

  private static Set<Link> links(Collection<String> senders, Collection<String> receivers) {
    Set<Link> links = new HashSet<>();
    senders.forEach(from -> receivers.forEach(to -> links.add(new Link(from, to))));
    return links;
  }

  private void change(Runnable change) {
    lock.lock();
    try {
      change.run();
      healed.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
