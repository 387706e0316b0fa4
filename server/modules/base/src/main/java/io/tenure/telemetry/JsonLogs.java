package io.tenure.telemetry;

import java.io.PrintStream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;
import org.slf4j.simple.SimpleServiceProvider;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * The SLF4J provider behind {@code --log-format json}. It also takes over {@code java.util.logging}
 * and whatever object code prints, so that a log shipper can parse every line.
 */
public final class JsonLogs implements SLF4JServiceProvider {
  private static volatile Map<String, String> nodeFields = Map.of();

  private final SimpleServiceProvider text = new SimpleServiceProvider();
  private final Map<String, Logger> loggers = new ConcurrentHashMap<>();
  private final PrintStream out = System.err;

  /** To be called before anything has asked SLF4J for a logger, because SLF4J chooses only once. */
  public static void install() {
    System.setProperty(LoggerFactory.PROVIDER_PROPERTY_KEY, JsonLogs.class.getName());
    // Otherwise SLF4J announces that choice in a line of plain text.
    System.setProperty("slf4j.internal.verbosity", "warn");
    Logger stdout = LoggerFactory.getLogger("stdout");
    Logger stderr = LoggerFactory.getLogger("stderr");
    // An application's own copy of SLF4J would read the property too, and cannot load this class.
    System.clearProperty(LoggerFactory.PROVIDER_PROPERTY_KEY);
    if (!(stdout instanceof JsonLogger)) {
      throw new IllegalStateException("something asked for a logger before the format was chosen");
    }
    System.setOut(ObjectLog.streamTo(new LineSplitter(stdout::info), stdout::info));
    System.setErr(ObjectLog.streamTo(new LineSplitter(stderr::warn), stderr::warn));
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
  }

  /** Every line from now on names this node. */
  public static void identify(String node, String region) {
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put("node", node);
    fields.put("region", region);
    nodeFields = fields;
  }

  @Override
  public void initialize() {
    text.initialize();
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name -> loggers.computeIfAbsent(name, this::newLogger);
  }

  private Logger newLogger(String name) {
    return new JsonLogger(text.getLoggerFactory().getLogger(name), () -> nodeFields, out);
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return text.getMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return text.getMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return text.getRequestedApiVersion();
  }
}
