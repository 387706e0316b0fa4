package io.tenure;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Chooses the server's tests for {@code ./tenure test --quick}, which has JUnit load this class.
 *
 * <p>Nobody marks a test as quick. A test class is left out if its bytecode, or that of any test
 * code that it uses, names something that depends on the machine or that takes long.
 */
public final class QuickTier implements ExecutionCondition {
  private static final Path TEST_CLASSES = Path.of("target/test-classes");

  private static final Pattern LEFT_OUT =
      Pattern.compile(
          """
          # Real time
          org/awaitility/.* | java/lang/System.nanoTime | java/lang/Thread.sleep | .*/LockSupport
          # Other threads, among them RocksDB's, and other processes
          | java/lang/Thread.(ofPlatform|ofVirtual) | java/util/concurrent/Executors
          | .*/CompletableFuture.(run|supply)Async | java/lang/ProcessBuilder
          | io/tenure/.*/(ThreadLoop|HostLoop|Rocks)
          # Real sockets
          | java/net/(Server)?Socket | com/sun/net/httpserver/.* | .*/MultiThreadIoEventLoopGroup
          # Seeds on every core, clusters of many nodes, fuzzing, and compiling
          | java/util/stream/.*[.]parallel | .*/simulation/(ScaleCluster|Mutator) | .*/ToolProvider
          | io/tenure/testkit/(PlantedBug|SourceEdits)
          """,
          Pattern.COMMENTS);

  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    if (context.getExecutionMode() == ExecutionMode.CONCURRENT
        && context.getTestClass().isPresent()) {
      return ConditionEvaluationResult.disabled(
          "It is not quick, since it asks for several threads");
    }
    return context
        .getTestClass()
        .filter(_ -> context.getTestMethod().isEmpty())
        .map(Class::getName)
        .flatMap(QuickTier::reasonToLeaveOut)
        .map(name -> ConditionEvaluationResult.disabled("It is not quick, since it uses " + name))
        .orElse(ConditionEvaluationResult.enabled("It is quick"));
  }

  static Optional<String> reasonToLeaveOut(String testClass) {
    var unread = new ArrayDeque<>(List.of(testClass.replace('.', '/')));
    var seen = new HashSet<>(unread);
    while (!unread.isEmpty()) {
      String name = unread.remove();
      if (LEFT_OUT.matcher(name).matches()) {
        return Optional.of(name);
      }
      Path classFile = TEST_CLASSES.resolve(name + ".class");
      if (Files.exists(classFile)) {
        namesIn(classFile).stream().filter(seen::add).forEach(unread::add);
      }
    }
    return Optional.empty();
  }

  /** The classes that it names, and their members in the form {@code java/lang/Thread.sleep}. */
  private static List<String> namesIn(Path classFile) {
    List<String> names = new ArrayList<>();
    try {
      for (PoolEntry entry : ClassFile.of().parse(classFile).constantPool()) {
        if (entry instanceof ClassEntry type) {
          names.add(type.asInternalName());
        } else if (entry instanceof MemberRefEntry member) {
          names.add(member.owner().asInternalName() + "." + member.name().stringValue());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return names;
  }
}
