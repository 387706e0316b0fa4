package io.tenure.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Says where a command's {@link Scratch} may keep a jurisdiction's objects. */
public final class ScratchOptions {
  // Lets a jurisdiction's objects be larger than memory. Off because this machine may lie outside.
  // Give it on one that lies inside. See journal/bugs/restore-unpacks-a-jurisdictions-objects.md.
  @Option(
      names = "--unpack-in",
      paramLabel = "FOLDER",
      description =
          "Where the temporary files of a jurisdiction's objects may lie. They are otherwise kept in memory.")
  private Path confinement;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  public Scratch open() throws IOException {
    if (confinement == null) {
      return new Scratch();
    } else if (!Files.isDirectory(confinement)) {
      throw new ParameterException(
          command.commandLine(), "--unpack-in takes a folder that exists.");
    }
    return new Scratch(() -> confinement);
  }
}
