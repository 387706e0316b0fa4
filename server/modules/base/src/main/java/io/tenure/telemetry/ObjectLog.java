package io.tenure.telemetry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.wire.ObjectNames;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Knows which object's code a thread is running, so that whatever that code prints or logs can name
 * the object and the method. Every logging library ends in standard output or error, and is
 * therefore covered, unless it writes from a thread of its own.
 */
public final class ObjectLog {
  public static final RecentLines RECENT = new RecentLines(InstantSource.system(), 4 << 20);

  private static final int LONGEST_KEPT_CHARS = 16 << 10;
  private static final ThreadLocal<Author> AUTHOR = ThreadLocal.withInitial(Author::new);

  /** The code that one thread is running. */
  public static final class Author implements AutoCloseable {
    /** As "type/name", or null outside objects' code. */
    private String object;

    private String method;

    /** For each stream that this run has written to, its unfinished line. Mostly null. */
    private Map<Consumer<String>, LineSplitter> unfinished;

    String type() {
      return ObjectNames.typeOf(object);
    }

    String name() {
      return object.substring(object.indexOf('/') + 1);
    }

    /** Hooks are called by their signatures, and shown by their names. */
    String method() {
      int parenthesis = method.indexOf('(');
      return parenthesis < 0 ? method : method.substring(0, parenthesis);
    }

    void keep(String text) {
      RECENT.add(object, method(), text.substring(0, Math.min(text.length(), LONGEST_KEPT_CHARS)));
    }

    private LineSplitter splitterFor(Consumer<String> lines) {
      unfinished = unfinished != null ? unfinished : new HashMap<>();
      return unfinished.computeIfAbsent(lines, LineSplitter::new);
    }

    @Override
    public void close() {
      if (unfinished != null) {
        unfinished.values().forEach(LineSplitter::endLine);
        unfinished = null;
      }
      object = null;
    }
  }

  private ObjectLog() {}

  /** This thread runs the object's code until the result is closed. */
  public static Author enter(String object, String method) {
    Author author = AUTHOR.get();
    author.object = object;
    author.method = method;
    return author;
  }

  /** Adds to the log of the object whose code this thread runs, if any, and not to the host's. */
  public static void keep(String text) {
    Author author = author();
    if (author != null) {
      author.keep(text);
    }
  }

  /** Logs for code that runs outside this process. */
  public static void print(String object, String method, String text) {
    Author outer = AUTHOR.get();
    AUTHOR.set(new Author());
    try (var _ = enter(object, method)) {
      System.out.println(text);
    } finally {
      AUTHOR.set(outer);
    }
  }

  /** Null unless this thread is running an object's code. */
  static Author author() {
    Author author = AUTHOR.get();
    return author.object == null ? null : author;
  }

  /** For logs as text. {@link JsonLogs} does the same for its format. */
  public static void install() {
    System.setOut(labelling(System.out));
    System.setErr(labelling(System.err));
  }

  static PrintStream labelling(PrintStream out) {
    return streamTo(
        out,
        line -> {
          Author author = AUTHOR.get();
          author.keep(line);
          // A client chose the name, so it must not be able to start a line of the log.
          String object = author.object.replaceAll("\\p{Cc}", "?");
          out.writeBytes("[%s %s] %s\n".formatted(object, author.method(), line).getBytes(UTF_8));
        });
  }

  /** Passes on whole lines of objects' code, on its own thread, and all else as it comes. */
  static PrintStream streamTo(OutputStream others, Consumer<String> linesOfObjects) {
    var dividing =
        new OutputStream() {
          @Override
          public void write(int next) throws IOException {
            write(new byte[] {(byte) next}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            Author author = author();
            (author == null ? others : author.splitterFor(linesOfObjects))
                .write(bytes, offset, length);
          }

          @Override
          public void flush() throws IOException {
            others.flush();
          }
        };
    return new PrintStream(dividing, /* autoFlush= */ true, UTF_8);
  }
}
