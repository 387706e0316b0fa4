package io.tenure.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tenure.backup.BackupFuzzer;
import io.tenure.edge.http.CallFrameFuzzer;
import io.tenure.edge.http.Http2Fuzzer;
import io.tenure.edge.http.HttpFuzzer;
import io.tenure.edge.http.SocketFuzzer;
import io.tenure.host.idempotency.FingerprintsFuzzer;
import io.tenure.net.LinkFuzzer;
import io.tenure.raft.core.CallsFuzzer;
import io.tenure.raft.log.RecordsFuzzer;
import io.tenure.raft.snapshot.CheckpointListFuzzer;
import io.tenure.runtime.ArgumentsFuzzer;
import io.tenure.security.tokens.TokenFuzzer;
import io.tenure.store.shard.BatchFuzzer;
import io.tenure.store.shard.OldEntryFuzzer;
import io.tenure.telemetry.TraceFuzzer;
import io.tenure.wire.CallRecordsFuzzer;
import io.tenure.yjs.YjsFuzzer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A fuzzer and its corpus. The corpus is text, with an input on each line, so it can be read. */
enum Target {
  HTTP(HttpFuzzer.class, HttpFuzzer::fuzzerTestOneInput),
  HTTP2(Http2Fuzzer.class, Http2Fuzzer::fuzzerTestOneInput),
  TOKEN(TokenFuzzer.class, TokenFuzzer::fuzzerTestOneInput),
  TRACE(TraceFuzzer.class, TraceFuzzer::fuzzerTestOneInput),
  SOCKET(SocketFuzzer.class, SocketFuzzer::fuzzerTestOneInput),
  FRAME(CallFrameFuzzer.class, CallFrameFuzzer::fuzzerTestOneInput),
  YJS(YjsFuzzer.class, YjsFuzzer::fuzzerTestOneInput),
  ARGUMENTS(ArgumentsFuzzer.class, ArgumentsFuzzer::fuzzerTestOneInput),
  FINGERPRINTS(FingerprintsFuzzer.class, FingerprintsFuzzer::fuzzerTestOneInput),
  BACKUP(BackupFuzzer.class, BackupFuzzer::fuzzerTestOneInput),
  APPEND(CallsFuzzer.class, CallsFuzzer::fuzzerTestOneInput),
  CHECKPOINT(CheckpointListFuzzer.class, CheckpointListFuzzer::fuzzerTestOneInput),
  BATCH(BatchFuzzer.class, BatchFuzzer::fuzzerTestOneInput),
  CALL(CallRecordsFuzzer.class, CallRecordsFuzzer::fuzzerTestOneInput),
  ENTRY(OldEntryFuzzer.class, OldEntryFuzzer::fuzzerTestOneInput),
  RECORD(RecordsFuzzer.class, RecordsFuzzer::fuzzerTestOneInput),
  LINK(LinkFuzzer.class, LinkFuzzer::fuzzerTestOneInput);

  private static final Pattern ESCAPE = Pattern.compile("\\\\(r|n|x\\p{XDigit}{2})");

  final String word = name().toLowerCase(Locale.ROOT);
  final Class<?> fuzzer;

  @SuppressWarnings("ImmutableEnumChecker") // a static method
  final Consumer<byte[]> run;

  Target(Class<?> fuzzer, Consumer<byte[]> run) {
    this.fuzzer = fuzzer;
    this.run = run;
  }

  List<String> corpus() {
    try (InputStream file = Target.class.getResourceAsStream(word + ".txt")) {
      return new String(file.readAllBytes(), ISO_8859_1)
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Only {@code \r}, {@code \n} and {@code \xHH} are escapes, so JSON's can be left as they are.
   */
  static byte[] bytesOf(String line) {
    return ESCAPE
        .matcher(line)
        .replaceAll(escape -> Matcher.quoteReplacement(unescaped(escape.group(1))))
        .getBytes(ISO_8859_1);
  }

  static String lineOf(byte[] input) {
    var line = new StringBuilder();
    for (byte each : input) {
      switch (each) {
        case '\r' -> line.append("\\r");
        case '\n' -> line.append("\\n");
        case '\\', '#' -> line.append("\\x%02x".formatted(each));
        default -> line.append(each < ' ' || each > '~' ? "\\x%02x".formatted(each) : (char) each);
      }
    }
    return line.toString();
  }

  private static String unescaped(String escape) {
    return switch (escape) {
      case "r" -> "\r";
      case "n" -> "\n";
      default -> Character.toString(HexFormat.fromHexDigits(escape.substring(1)));
    };
  }
}
