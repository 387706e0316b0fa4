package io.tenure.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.CallFailed;
import io.tenure.api.Json;
import io.tenure.api.Rejected;
import io.tenure.api.SqlException;
import io.tenure.runtime.binding.ArgumentMismatch;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.sandbox.HeapMonitor;
import io.tenure.runtime.sandbox.LargeArrays;
import io.tenure.telemetry.ObjectLog;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Turns what one method threw into an outcome. A bug's message may hold secrets, so the caller
 * learns only its class, and the rest goes to the logs. The host's gets it at most once in a while
 * for each method. The object's own gets it unless it has just had the same.
 */
public final class Failures {
  private static final Logger LOG = LoggerFactory.getLogger(Failures.class);
  private static final long LOG_PAUSE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MAX_TRACE_LINES = 60;
  private static final int MAX_UNWRAPS = 8;
  private static final String OUT_OF_MEMORY = " ran out of memory";
  private static final Outcome NOT_LOADED = new Outcome.Failed("state is not in memory yet");

  private static final int MOST_REMEMBERED = 1000;

  private record Logged(String objectName, int traceHash) {}

  private final String method;
  private final LongSupplier nanoTime;

  /** Since the last report, so that a flood of one failure displaces no other object's lines. */
  private final Set<Logged> logged = new HashSet<>();

  private long quietUntilNanos;
  private long unlogged;

  public Failures(String method, LongSupplier nanoTime) {
    this.method = method;
    this.nanoTime = nanoTime;
    this.quietUntilNanos = nanoTime.getAsLong();
  }

  public Outcome outcomeOf(Throwable thrown, String objectName) {
    Throwable cause = unwrap(thrown);
    return switch (cause) {
      case TurnState.NotLoaded _ -> NOT_LOADED;
      case TurnState.OutboxFull full -> new Outcome.Unavailable(full.getMessage(), false);
      case LargeArrays.NoRoom full -> Outcome.notRun(full.getMessage());
      case HostFault fault ->
          Outcome.notRun(fail(" did not run: " + fault.getMessage(), thrown, objectName).detail());
      case CallFailed call when CallAnswer.TIMEOUT.equals(call.code()) ->
          new Outcome.Unavailable(detailOf(call), /* hasCalledOut= */ true);
      case CallFailed call -> fail(" failed " + detailOf(call), thrown, objectName);
      case ArgumentMismatch misfit -> new Outcome.BadArguments(misfit.getMessage());
      case Rejected rejected -> reject(rejected, objectName);
      case Violation violation -> fail(" failed: " + violation.getMessage(), thrown, objectName);
      case SqlException sql ->
          fail(" failed: " + Limits.shorten(sql.getMessage()), thrown, objectName);
      case OutOfMemoryError _ when HeapMonitor.hasRoomAgain() ->
          new Outcome.Harmed(fail(OUT_OF_MEMORY, thrown, objectName).detail(), false);
      case ForeignException foreign -> fail(" threw " + foreign.className(), thrown, objectName);
      default -> fail(" threw " + shortName(cause.getClass()), thrown, objectName);
    };
  }

  /** Whether the code threw an OutOfMemoryError, by its own fault or not. */
  public static boolean isLackOfMemory(Outcome outcome) {
    return (outcome instanceof Outcome.Harmed harm && harm.detail().endsWith(OUT_OF_MEMORY))
        || (outcome instanceof Outcome.Failed failure
            && failure.detail().endsWith(" threw OutOfMemoryError"));
  }

  /** Whether this, or one of its causes, says that a turn needs another jar. */
  static boolean isJarMismatch(Throwable thrown) {
    try {
      Throwable cause = thrown;
      for (int i = 0; i < MAX_UNWRAPS && cause != null; i++, cause = cause.getCause()) {
        if (cause instanceof Violation violation && violation.isJarMismatch()) {
          return true;
        }
      }
    } catch (Throwable _) {
      // The exception's own getCause has thrown, so it names no cause.
    }
    return false;
  }

  /** The outcome for a message that is to be tried again, in the hope of another jar. */
  public Outcome.Unavailable waitForJar(Throwable thrown, String objectName) {
    String detail = fail(" waits for a jar that fits it", thrown, objectName).detail();
    return new Outcome.Unavailable(detail, /* hasCalledOut= */ false);
  }

  private static String detailOf(CallFailed call) {
    return Limits.shorten(String.valueOf(call.getMessage()));
  }

  private Outcome reject(Rejected rejected, String objectName) {
    String data = rejected.data().map(Json::toString).orElse("null");
    if (data.getBytes(UTF_8).length > Limits.REJECTION_BYTES) {
      String limit = (Limits.REJECTION_BYTES >> 10) + " KiB";
      return fail(" failed: a rejection's data is larger than " + limit, rejected, objectName);
    }
    String detail = Limits.shorten(Objects.requireNonNullElse(rejected.getMessage(), "rejected"));
    return new Outcome.Rejected(detail, rejected.code().orElse(""), data);
  }

  private Outcome.Failed fail(String what, Throwable thrown, String objectName) {
    long count = countIfTimeToLog();
    String trace = trace(thrown);
    boolean isNew = remember(new Logged(objectName, trace.hashCode()));
    if (count > 0) {
      LOG.warn(
          "{}{} on '{}' ({} since the last report)\n{}",
          method,
          what,
          objectName.replaceAll("\\p{Cntrl}", "?"),
          count,
          trace);
    } else if (isNew) {
      ObjectLog.keep(method + what + "\n" + trace);
    }
    return new Outcome.Failed(
        method + what + (isJarMismatch(thrown) ? CallAnswer.NEEDS_OTHER_JAR : ""));
  }

  /** The failures since the last that was logged, or 0 if that is too recent. */
  private synchronized long countIfTimeToLog() {
    unlogged++;
    long now = nanoTime.getAsLong();
    if (now - quietUntilNanos < 0) {
      return 0;
    }
    quietUntilNanos = now + LOG_PAUSE_NANOS;
    long count = unlogged;
    unlogged = 0;
    logged.clear();
    return count;
  }

  /** Returns false if it is known already. */
  private synchronized boolean remember(Logged failure) {
    if (logged.size() == MOST_REMEMBERED) {
      logged.clear();
    }
    return logged.add(failure);
  }

  /** Jackson wraps what a value's constructor or accessor threw. */
  private static Throwable unwrap(Throwable thrown) {
    Throwable cause = thrown;
    for (int i = 0; i < MAX_UNWRAPS && isWrapper(cause); i++) {
      cause = cause.getCause();
    }
    return cause;
  }

  private static boolean isWrapper(Throwable thrown) {
    return Objects.equals(
            thrown.getClass().getClassLoader(), JacksonException.class.getClassLoader())
        && thrown instanceof JacksonException
        && thrown.getCause() != null;
  }

  /** An exception's own methods are the user's code too, so the logger never gets to call them. */
  private static String trace(Throwable thrown) {
    try {
      var text = new StringWriter();
      thrown.printStackTrace(new PrintWriter(text));
      return String.join(
          "\n", text.toString().lines().limit(MAX_TRACE_LINES).map(Limits::shorten).toList());
    } catch (Throwable _) {
      return thrown.getClass().getName() + ", which could not be printed";
    }
  }

  private static String shortName(Class<?> type) {
    return type.getName().substring(type.getName().lastIndexOf('.') + 1);
  }
}
