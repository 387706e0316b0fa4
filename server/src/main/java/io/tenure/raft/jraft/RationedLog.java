package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.ReplicatorOptions;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.LogManager.NewLogCallback;
import io.tenure.raft.log.UnreadEntry;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The log as one of JRaft's replicators sees it. A replicator reads and sends entries until it has
 * a certain number outstanding, whatever their size. So while the {@link SendBudget} has no room
 * for the next entry, the log seems to end before it, and it seems to grow once there is room.
 */
final class RationedLog implements InvocationHandler {
  private final LogManager log;
  private final Supplier<SendBudget.Account> account;
  private final Executor loop;

  /** Makes the replicator read on. Null until it has first waited. */
  private Runnable resume;

  private boolean isRefused;
  private long waitId;

  private RationedLog(LogManager log, Supplier<SendBudget.Account> account, Executor loop) {
    this.log = log;
    this.account = account;
    this.loop = loop;
  }

  /** JRaft copies these options for each replicator, and then names the peer in the copy. */
  static ReplicatorOptions forEachCopyOf(
      ReplicatorOptions common, Function<String, SendBudget.Account> accounts, Executor loop) {
    ReplicatorOptions rationing =
        new ReplicatorOptions() {
          @Override
          public ReplicatorOptions copy() {
            ReplicatorOptions copy = common.copy();
            var view =
                new RationedLog(
                    common.getLogManager(), () -> accounts.apply(copy.getPeerId().getIp()), loop);
            copy.setTerm(getTerm());
            copy.setLogManager(
                (LogManager)
                    Proxy.newProxyInstance(
                        LogManager.class.getClassLoader(),
                        new Class<?>[] {LogManager.class},
                        view));
            return copy;
          }
        };
    Internals.copyFields(common, rationing);
    return rationing;
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    try {
      return switch (method.getName()) {
        case "getEntry" -> entryAt((Long) arguments[0]);
        case "wait" ->
            awaitEntryAfter((Long) arguments[0], (NewLogCallback) arguments[1], arguments[2]);
        default -> method.invoke(log, arguments);
      };
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private LogEntry entryAt(long index) {
    return switch (log.getEntry(index)) {
      case null -> null;
      case UnreadEntry large -> tryToTake(large.sizeBytes()) ? large.read() : null;
      case LogEntry entry ->
          tryToTake(entry.getData() == null ? 0 : entry.getData().remaining()) ? entry : null;
    };
  }

  private synchronized boolean tryToTake(long bytes) {
    isRefused = !account.get().tryToTake(bytes, () -> loop.execute(this::roomWasMade));
    return !isRefused;
  }

  private long awaitEntryAfter(long index, NewLogCallback replicator, Object argument) {
    synchronized (this) {
      resume = () -> replicator.onNewLog(argument, 0);
      if (isRefused) {
        return 0;
      }
    }
    // A replicator that was resumed for room has forgotten its earlier wait.
    log.removeWaiter(waitId);
    waitId = log.wait(index, replicator, argument);
    return waitId;
  }

  private void roomWasMade() {
    Runnable action;
    synchronized (this) {
      isRefused = false;
      action = resume;
    }
    if (action != null) {
      action.run();
    }
  }
}
