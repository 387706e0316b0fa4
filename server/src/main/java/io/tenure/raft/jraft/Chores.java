package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The pool to which JRaft hands whatever it must not do while it holds a lock. For every entry that
 * means sending it to each follower, and waking a thread costs more than the sending does. So a
 * thread that proposes an entry does those chores itself, once JRaft has let go of its locks.
 */
final class Chores extends ThreadPoolExecutor {
  private static final Chores POOL = new Chores();
  private static final Set<String> GROUPS = ConcurrentHashMap.newKeySet();
  private static final ScopedValue<List<Runnable>> PUT_OFF = ScopedValue.newInstance();

  /** It has no bound, since some chores wait for a disk. */
  private Chores() {
    super(
        0,
        Integer.MAX_VALUE,
        1,
        TimeUnit.MINUTES,
        new SynchronousQueue<>(),
        Thread.ofPlatform().name("raft-chores-", 0).daemon().factory());
  }

  /** JRaft takes a group's pool once in the life of the process. */
  static void takeOver(String group) {
    if (GROUPS.add(group)) {
      ThreadPoolsFactory.registerThreadPool(group, POOL);
    }
  }

  /** Does the work, and then the chores that it left, all on this thread. */
  static void doAfter(Runnable work) {
    List<Runnable> chores = new ArrayList<>();
    try {
      ScopedValue.where(PUT_OFF, chores).run(work);
    } finally {
      chores.forEach(Runnable::run);
    }
  }

  @Override
  public void execute(Runnable chore) {
    if (PUT_OFF.isBound()) {
      PUT_OFF.get().add(chore);
    } else {
      super.execute(chore);
    }
  }
}
