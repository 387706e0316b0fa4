package io.tenure;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.net.URL;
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
 * Chooses the server's tests by {@code -Dtenure.tier}. {@code ./tenure test} has JUnit load this
 * class.
 *
 * <p>Nobody marks a test. A test class is <em>timed</em> if its bytecode, or that of any test code
 * that it uses, names something that depends on the machine. Those get cores of their own. All
 * others are <em>computing</em>, and the short ones among them are also <em>quick</em>.
 */
public final class Tiers implements ExecutionCondition {
  /** Another module's fixtures lie in its folder or in its jar, depending on the build. */
  private static final Pattern TEST_CODE = Pattern.compile("/test-classes/|-tests[.]jar!");

  private static final Pattern TIMED =
      Pattern.compile(
          """
          # Real time
          org/awaitility/.* | java/lang/System.nanoTime | java/lang/Thread.sleep | .*/LockSupport
          # Other threads, among them RocksDB's, and other processes
          | java/lang/Thread.(ofPlatform|ofVirtual) | java/util/concurrent/Executors
          | .*/CompletableFuture.(run|supply)Async | java/lang/ProcessBuilder
          | io/tenure/.*/(ThreadLoop|LoopPool|HostLoop|Rocks)
          # Real sockets
          | java/net/(Server)?Socket | com/sun/net/httpserver/.* | .*/MultiThreadIoEventLoopGroup
          """,
          Pattern.COMMENTS);

  /** Seeds on every core, clusters of many nodes, fuzzing, and compiling. */
  private static final Pattern LONG =
      Pattern.compile(
          """
          java/util/stream/.*[.]parallel | .*/simulation/(ScaleCluster|Mutator) | .*/ToolProvider
          | io/tenure/testkit/(PlantedBug|SourceEdits)
          """,
          Pattern.COMMENTS);

  @Override
  public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
    if (context.getTestClass().isEmpty()) {
      return ConditionEvaluationResult.enabled("It is no test");
    }
    String tier = System.getProperty("tenure.tier");
    if (tier.equals("quick") && context.getExecutionMode() == ExecutionMode.CONCURRENT) {
      return ConditionEvaluationResult.disabled(
          "It is not quick, since it asks for several threads");
    }
    if (context.getTestMethod().isPresent() || !context.getEnclosingTestClasses().isEmpty()) {
      return ConditionEvaluationResult.enabled("It goes with its class");
    }
    return reasonToLeaveOut(tier, context.getRequiredTestClass().getName())
        .map(why -> ConditionEvaluationResult.disabled("It is not " + tier + ", since it " + why))
        .orElse(ConditionEvaluationResult.enabled("It is " + tier));
  }

  static Optional<String> reasonToLeaveOut(String tier, String testClass) {
    Optional<String> timed = firstUse(testClass, TIMED).map(name -> "uses " + name);
    return switch (tier) {
      case "quick" -> timed.or(() -> firstUse(testClass, LONG).map(name -> "uses " + name));
      case "computing" -> timed;
      case "timed" -> timed.isPresent() ? Optional.empty() : Optional.of("only computes");
      default -> throw new IllegalArgumentException("There is no tier " + tier);
    };
  }

  private static Optional<String> firstUse(String testClass, Pattern names) {
    var unread = new ArrayDeque<>(List.of(testClass.replace('.', '/')));
    var seen = new HashSet<>(unread);
    while (!unread.isEmpty()) {
      String name = unread.remove();
      if (names.matcher(name).matches()) {
        return Optional.of(name);
      }
      URL classFile = Tiers.class.getResource("/" + name + ".class");
      if (classFile != null && TEST_CODE.matcher(classFile.toString()).find()) {
        namesIn(classFile).stream().filter(seen::add).forEach(unread::add);
      }
    }
    return Optional.empty();
  }

  /** The classes that it names, and their members in the form {@code java/lang/Thread.sleep}. */
  private static List<String> namesIn(URL classFile) {
    List<String> names = new ArrayList<>();
    try (InputStream in = classFile.openStream()) {
      for (PoolEntry entry : ClassFile.of().parse(in.readAllBytes()).constantPool()) {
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
