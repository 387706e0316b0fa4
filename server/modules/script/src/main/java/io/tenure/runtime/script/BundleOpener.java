package io.tenure.runtime.script;

import io.tenure.runtime.Environment;
import io.tenure.runtime.ScriptCode;
import io.tenure.runtime.loading.BrokenClasses;
import java.nio.file.Path;
import java.util.Optional;

/** The way into this module. */
public final class BundleOpener implements ScriptCode.Opener {
  @Override
  public Optional<ScriptBundle> open(Path file, Environment environment) {
    Optional<ScriptBundle> bundle = ScriptBundle.open(file, environment);
    bundle.ifPresent(_ -> BrokenClasses.initialiseAllBeside(ScriptBundle.class));
    return bundle;
  }
}
