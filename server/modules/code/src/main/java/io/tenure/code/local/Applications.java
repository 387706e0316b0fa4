package io.tenure.code.local;

import io.tenure.runtime.Application;
import io.tenure.runtime.Environment;
import java.nio.file.Path;
import java.util.List;

/** Loads code with the configuration that the host has at that moment. */
public interface Applications {

  Application loadFrom(List<Path> jars);

  Environment readEnvironment();
}
