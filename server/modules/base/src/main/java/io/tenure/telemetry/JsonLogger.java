package io.tenure.telemetry;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import tools.jackson.databind.json.JsonMapper;

/** Writes each event as one JSON object on one line. */
final class JsonLogger extends LegacyAbstractLogger {
  private static final long serialVersionUID = 1;
  private static final JsonMapper JSON = new JsonMapper();

  private final transient Logger levels;
  private final transient Supplier<Map<String, String>> nodeFields;
  private final transient PrintStream out;

  /**
   * @param levels the text logger of the same name, so that the same flags set both formats' levels
   */
  JsonLogger(Logger levels, Supplier<Map<String, String>> nodeFields, PrintStream out) {
    this.name = levels.getName();
    this.levels = levels;
    this.nodeFields = nodeFields;
    this.out = out;
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level, Marker marker, String pattern, Object[] arguments, Throwable thrown) {
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put("time", Instant.now().truncatedTo(ChronoUnit.MILLIS).toString());
    fields.put("level", level.name());
    fields.putAll(nodeFields.get());
    fields.put("thread", Thread.currentThread().getName());
    fields.put("logger", name);
    fields.put("message", MessageFormatter.basicArrayFormat(pattern, arguments));
    SpanContext span = Span.current().getSpanContext();
    if (span.isValid()) {
      fields.put("trace_id", span.getTraceId());
      fields.put("span_id", span.getSpanId());
    }
    if (thrown != null) {
      var stackTrace = new StringWriter();
      thrown.printStackTrace(new PrintWriter(stackTrace));
      fields.put("exception", stackTrace.toString());
    }
    ObjectLog.Author author = ObjectLog.author();
    if (author != null) {
      fields.put("type", author.type());
      fields.put("name", author.name());
      fields.put("method", author.method());
      author.keep(fields.get("message") + (thrown == null ? "" : "\n" + fields.get("exception")));
    }
    byte[] json = JSON.writeValueAsBytes(fields);
    // One write, so that the lines of two threads cannot mix.
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    out.write(line, 0, line.length);
  }

  @Override
  protected String getFullyQualifiedCallerName() {
    return null;
  }

  @Override
  public boolean isTraceEnabled() {
    return levels.isTraceEnabled();
  }

  @Override
  public boolean isDebugEnabled() {
    return levels.isDebugEnabled();
  }

  @Override
  public boolean isInfoEnabled() {
    return levels.isInfoEnabled();
  }

  @Override
  public boolean isWarnEnabled() {
    return levels.isWarnEnabled();
  }

  @Override
  public boolean isErrorEnabled() {
    return levels.isErrorEnabled();
  }
}
