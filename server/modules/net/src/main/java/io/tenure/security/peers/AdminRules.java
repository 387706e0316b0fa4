package io.tenure.security.peers;

import com.google.protobuf.Message;
import io.tenure.security.tokens.Scopes.Access;
import io.tenure.wire.Call;
import io.tenure.wire.CodeRequest;
import io.tenure.wire.MoveRequest;
import io.tenure.wire.Question;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.ReportWanted;
import java.util.Set;

/**
 * Which messages a node sends only for an operator, and what kind of admin token each one needs.
 * They must pass the {@link MessageRules} too. {@link Warrants} says what a sender has shown.
 */
public final class AdminRules {
  /** What a host asks the registry in order to follow the cluster's code. */
  private static final Set<String> FOLLOWING_CODE =
      Set.of(RegistryCalls.CURRENT, RegistryCalls.PIECE, RegistryCalls.ADMIT);

  private AdminRules() {}

  public static Access neededFor(Message message) {
    return switch (message) {
      case Call call -> call.body().isForOperators() ? neededFor(call) : Access.NONE;
      case Question question -> neededFor(question);
      case ReportWanted _ -> Access.READ;
      case CodeRequest _ -> Access.WRITE;
      default -> Access.NONE;
    };
  }

  private static Access neededFor(Call call) {
    if (call.getObject().equals(RegistryCalls.OBJECT)) {
      return call.hasOrigin() && FOLLOWING_CODE.contains(call.getMethod())
          ? Access.NONE
          : Access.WRITE;
    }
    // What is left beside the operator's methods is the description of the application.
    return call.body().isBuiltIn() ? Access.WRITE : Access.READ;
  }

  private static Access neededFor(Question question) {
    return switch (question.getKindCase()) {
      case WISH -> Access.WRITE;
      case MOVE -> isAnEdgesOwn(question.getMove()) ? Access.NONE : Access.WRITE;
      case OVERVIEW, DESCRIBE, LIST_NAMES, READ_MARK -> Access.READ;
      default -> Access.NONE;
    };
  }

  /** Without an operator, an edge only asks where an object is, or lets it follow its callers. */
  private static boolean isAnEdgesOwn(MoveRequest request) {
    return !request.getDiscardsSecondCopy()
        && (!request.hasMoves() || (request.hasFollowing() && !request.getStays()));
  }
}
