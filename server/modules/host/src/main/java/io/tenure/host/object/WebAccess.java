package io.tenure.host.object;

import io.tenure.host.code.UnknownType;
import io.tenure.host.reply.Replies;
import io.tenure.payload.WebCall;
import io.tenure.payload.WebCalls;
import io.tenure.runtime.Exposure;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;

/**
 * Decides which requests reach an object's HTTP handler. An edge knows the client's token but not
 * the object's code, so it passes on every request, and says whether the client has a scope.
 */
public final class WebAccess {
  private WebAccess() {}

  /**
   * Why the handler may not run this call, or null. A stranger does not learn which types exist.
   */
  static Reply.Builder mistakeIn(Call call, String typeName, ObjectType type) {
    WebCall request = WebCalls.requestIn(call.getArguments());
    if (!request.getIsAuthorized() && !type.exposure().isPublic(request.getPath())) {
      return Replies.error(Status.FORBIDDEN, "this path is not public");
    } else if (type instanceof UnknownType) {
      return CallCheck.unknownType(typeName);
    }
    return type.exposure().hasWebHandler()
        ? null
        : Replies.error(
            Status.UNKNOWN_METHOD, typeName + " has no onRequest, and so no HTTP paths");
  }

  /** Whether the request is for a public path that may not create its object. */
  public static boolean needsExistingObject(Request request) {
    if (!WebCalls.isMethod(request.call.getMethod())) {
      return false;
    }
    Exposure exposure = request.type().exposure();
    return !exposure.publicCreates()
        && exposure.isPublic(WebCalls.requestIn(request.call.getArguments()).getPath());
  }

  public static Reply.Builder noSuchObject() {
    return Replies.error(
        Status.NOT_FOUND, "there is no such object, and this public path creates none");
  }
}
