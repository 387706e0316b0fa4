package io.tenure.code.local;

import io.tenure.runtime.Application;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Loads code with the configuration that the host has at that moment. */
public interface Applications {
  /** Loads the jars of {@code --app}. */
  Application load();

  Application loadFrom(List<Path> jars);

  Map<String, String> readConfig();
}
