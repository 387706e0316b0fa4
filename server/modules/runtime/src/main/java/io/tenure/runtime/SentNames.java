package io.tenure.runtime;

import static java.util.stream.Collectors.toSet;

import io.tenure.api.ObjectRef;
import io.tenure.runtime.shapes.Place;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * The names of the methods to which the classes of some jars may send messages. Where it cannot
 * tell, it has too many.
 */
final class SentNames implements Predicate<String> {
  private static final String REFERENCE = ObjectRef.class.descriptorString();

  /** A method's name is among these even if it is given by a method reference. */
  private final Set<String> texts = new HashSet<>();

  private boolean sends;
  private boolean computesNames;

  /** Each part of an application has marked only the methods to which it sends itself. */
  static void markReceivers(
      List<Place> places, Predicate<String> ofJars, List<ScriptCode> scripts) {
    places.replaceAll(it -> ofJars.test(it.name()) ? it.asWritten() : it);
    for (ScriptCode script : scripts) {
      Predicate<String> isSent = of(script.manifest());
      places.replaceAll(
          it ->
              !script.types().containsKey(it.type()) && isSent.test(it.name())
                  ? it.asWritten()
                  : it);
    }
  }

  /** A TypeScript bundle of an earlier release does not say, nor one that computes a name. */
  private static Predicate<String> of(JsonNode manifest) {
    JsonNode names = manifest.path("sends");
    return names.isArray()
        ? names.valueStream().map(JsonNode::asString).collect(toSet())::contains
        : _ -> true;
  }

  @Override
  public boolean test(String method) {
    return computesNames || (sends && texts.contains(method));
  }

  void add(ClassModel model) {
    boolean sendsByName = false;
    for (PoolEntry entry : model.constantPool()) {
      switch (entry) {
        case StringEntry text -> texts.add(text.stringValue());
        case MethodHandleEntry handle -> computesNames |= isSendByName(handle.reference());
        case MemberRefEntry member -> {
          sends |= isSend(member);
          sendsByName |= isSendByName(member);
        }
        default -> {}
      }
    }
    if (sendsByName) {
      computesNames |=
          model.methods().stream()
              .flatMap(method -> method.code().stream())
              .anyMatch(SentNames::computesAName);
    }
  }

  /** A name that is spelled out is pushed right after the reference that takes it. */
  private static boolean computesAName(CodeModel code) {
    Set<Integer> slotsOfReferences = new HashSet<>();
    Instruction previous = null;
    boolean sendsByName = false;
    int unexplainedNames = 0;
    for (CodeElement element : code) {
      boolean followsReference = pushesReference(previous, slotsOfReferences);
      switch (element) {
        case ConstantInstruction constant
            when followsReference && constant.constantValue() instanceof String ->
            unexplainedNames--;
        case InvokeInstruction invocation when takesName(invocation.method()) -> {
          unexplainedNames++;
          sendsByName |= isSend(invocation.method());
        }
        case StoreInstruction store when followsReference -> slotsOfReferences.add(store.slot());
        case StoreInstruction store -> slotsOfReferences.remove(store.slot());
        default -> {}
      }
      previous = element instanceof Instruction instruction ? instruction : previous;
    }
    return sendsByName && unexplainedNames > 0;
  }

  private static boolean pushesReference(Instruction instruction, Set<Integer> slotsOfReferences) {
    return switch (instruction) {
      case InvokeInstruction invocation -> invocation.type().stringValue().endsWith(REFERENCE);
      case FieldInstruction field -> field.type().equalsString(REFERENCE);
      case LoadInstruction load -> slotsOfReferences.contains(load.slot());
      case null, default -> false;
    };
  }

  private static boolean isOfReference(MemberRefEntry member) {
    return member.owner().asSymbol().descriptorString().equals(REFERENCE);
  }

  private static boolean isSend(MemberRefEntry member) {
    return member.name().equalsString("send") && isOfReference(member);
  }

  private static boolean takesName(MemberRefEntry member) {
    return isOfReference(member) && member.type().stringValue().startsWith("(Ljava/lang/String;");
  }

  private static boolean isSendByName(MemberRefEntry member) {
    return isSend(member) && takesName(member);
  }
}
