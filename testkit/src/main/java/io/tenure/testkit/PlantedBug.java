package io.tenure.testkit;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * Bugs that the checks have to catch. Each is one edit to a copy of one of the server's source
 * files, compiled into a folder that a test puts first on the class path. The product has no
 * switch.
 */
public enum PlantedBug {
  /** Storage writes what the owner of an ended tenancy sends. */
  NO_EPOCH_CHECK(
      "storage/Ledger.java",
      "Optional<Verdict> settled(Batch batch) {",
      """
      Optional<Verdict> settled(Batch batch) {
        if (tenancies.find(batch.getTenancy()) == null) return Optional.empty();""",
      "if (tenancy == null) {\n      return Verdict.TENANCY_ENDED;",
      """
      if (tenancy == null) {
        for (Operation late : batch.getOperationsList()) {
          if (late.hasCommit()) write(late.getObject(), late.getCommit(), leases.of(late.getObject()));
        }
        return Verdict.TENANCY_ENDED;"""),

  REPLY_BEFORE_COMMIT("host/OutputGate.java", "if (isClear && ", "if ("),

  READ_AFTER_LEASE(
      "host/TenancyClock.java", "return nowNanos - validUntilNanos < 0;", "return true;"),

  KEYS_NOT_SAVED("storage/Ledger.java", "if (commit.hasKey()) {", "if (false) {"),

  /** A restarted replica asks nobody, and trusts its disk. */
  VOTES_AT_ONCE(
      "replication/RestartGate.java",
      "private boolean isSilent(String peer) {",
      "private boolean isSilent(String peer) { if (true) return false;");

  private final String file;

  @SuppressWarnings("ImmutableEnumChecker") // Never changed.
  private final String[] edits;

  /** The edits come in pairs: text that occurs once in the file, and what replaces it. */
  PlantedBug(String file, String... edits) {
    this.file = file;
    this.edits = edits;
  }

  /**
   * Compiles the changed file against the server's class path, into a new folder within this one.
   */
  public Path compile(Path repository, String classPath, Path scratch) {
    try {
      Path original = repository.resolve("server/src/main/java/io/tenure").resolve(file);
      Path folder = Files.createDirectories(scratch.resolve(name()));
      Path changed = folder.resolve(original.getFileName());
      Files.writeString(changed, edit(Files.readString(original)));
      var complaints = new ByteArrayOutputStream();
      String[] arguments = {
        "-proc:none", "-cp", classPath, "-d", folder.toString(), changed.toString()
      };
      if (ToolProvider.getSystemJavaCompiler().run(null, complaints, complaints, arguments) != 0) {
        throw new IllegalStateException(
            this + ": " + complaints.toString(Charset.defaultCharset()));
      }
      return folder;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String edit(String source) {
    for (int i = 0; i < edits.length; i += 2) {
      if (source.split(Pattern.quote(edits[i]), -1).length != 2) {
        throw new IllegalStateException(this + " no longer fits " + file + ": " + edits[i]);
      }
      source = source.replace(edits[i], edits[i + 1]);
    }
    return source;
  }
}
