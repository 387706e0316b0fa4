package io.tenure.host.object;

import io.tenure.cluster.Layout;
import io.tenure.host.code.UnknownType;
import io.tenure.host.reply.Replies;
import io.tenure.payload.StreamCalls;
import io.tenure.payload.WebCalls;
import io.tenure.payload.YjsCalls;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.ParameterForm;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.CallBody;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.Formats;
import io.tenure.wire.Keys;
import io.tenure.wire.Lengths;
import io.tenure.wire.Methods;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;

/**
 * Checks what an edge or another host names, before this host claims or stores anything under it. A
 * shard would refuse the whole batch, and with it the commits of other objects.
 */
public final class CallCheck {
  private CallCheck() {}

  /** The answer to a call that cannot be taken, or null. */
  public static Reply.Builder refusalOf(Address sender, Call call, Layout layout) {
    CallBody body = call.body();
    if (!sender.isDirect() && body.isForOperators() && layout.map().getFormat() >= Formats.SIXTH) {
      // Only a link shows whether its sender has an admin token, and this one is the gateway's.
      return Replies.error(Status.FORBIDDEN, "an operator's call cannot pass through a gateway");
    }
    if (!Lengths.fits(body.text(), 0, body.methodAt())
        || !Lengths.fits(body.text(), body.keyAt(), body.text().length)
        || (call.hasOrigin() && !fits(call.getOrigin()))) {
      return Replies.error(Status.BAD_REQUEST, "a name or a key is too long");
    }
    if (!call.isPlain() && !doKeysFit(call)) {
      return Replies.error(Status.BAD_REQUEST, "the forms of the key do not belong together");
    }
    if (call.getShard() != 0 && !layout.isShard(call.getShard())) {
      // The sender's map may be newer than ours, and it will try again.
      return Reply.newBuilder().setStatus(Status.NOT_HERE);
    }
    if (call.hasOrder() && (call.getShard() == 0 || call.getGuessed())) {
      // A socket's call follows its subscription, whose shard is known.
      return Reply.newBuilder().setStatus(Status.NOT_HERE);
    }
    return null;
  }

  private static boolean fits(ObjectOrigin origin) {
    return Lengths.fits(origin.getObject())
        && Lengths.fits(origin.getTransaction().getId().getRoot());
  }

  private static boolean doKeysFit(Call call) {
    return (call.getIsRivalTheMarker() || fitsKey(call.getRivalKey(), call))
        && fitsKey(call.getMarkerKey(), call)
        && fitsKey(call.getTwinKey(), call);
  }

  /**
   * Why this type may not run the call for its caller, or null if it may.
   *
   * @param own the type's method of that name, or null
   */
  public static Reply.Builder mistakeIn(Call call, HostedType type, HostedMethod own) {
    return own != null && !own.looksBuiltIn && (!own.isInternal || call.hasOrigin())
        ? mistakeInUse(call, type, own.isReadOnly)
        : mistakeInName(call, type, own != null && own.isReadOnly);
  }

  private static Reply.Builder mistakeInName(Call call, HostedType hosted, boolean isReadOnly) {
    String typeName = hosted.name;
    ObjectType type = hosted.code;
    String method = call.getMethod();
    if (WebCalls.isMethod(method) && !call.hasOrigin()) {
      return WebAccess.mistakeIn(call, typeName, type);
    }
    // An operator's methods run none of the type's code, so they also serve one that is gone.
    if (type instanceof UnknownType && (call.hasOrigin() || !Methods.isOperators(method))) {
      return unknownType(typeName);
    }
    if (Methods.isRaw(method) && call.hasOrder() && !call.hasOrigin()) {
      // What a token that only reads may do in a message's turn is decided there.
      return type.hasRawSockets()
          ? null
          : Replies.error(
              Status.NOT_FOUND, typeName + " has no onText or onBytes, and so no raw sockets");
    }
    if (method.equals(StreamCalls.READ) && !call.hasOrigin()) {
      // The handler has answered this client, and only that answer names the stream.
      return null;
    }
    if (YjsCalls.includes(method) && !call.hasOrigin()) {
      return type.isYjsRoom()
          ? mistakeInUse(call, hosted, YjsCalls.READS.contains(method))
          : Replies.error(Status.UNKNOWN_METHOD, typeName + " does not extend YjsRoom");
    }
    if (call.getOrigin().hasEnvelope() && (method.isEmpty() || method.contains("("))) {
      return Replies.error(Status.UNKNOWN_METHOD, "a message must name a method of its receiver");
    }
    if (call.hasOrigin() && Methods.isSignal(method)) {
      return null;
    }
    if (Methods.isOperators(method) && call.getObject().equals(RegistryCalls.OBJECT)) {
      return Replies.error(
          Status.FORBIDDEN, "this object holds the cluster's code, and only a deploy changes it");
    }
    if (Methods.isOperators(method)
        || (method.equals(Methods.CONNECT)
            && (call.hasOrder() || type.hasHook(ObjectType.CONNECT_HOOK)))) {
      // The edge has decided who may do these. A token that only reads may still open a socket.
      return null;
    }
    if (!method.isEmpty() && !isVisible(method, call, type)) {
      var visible =
          type.methods().stream().filter(it -> isVisible(it, call, type)).sorted().toList();
      return Replies.error(
          Status.UNKNOWN_METHOD,
          "%s has no method '%s'; it has %s".formatted(typeName, method, visible));
    }
    return mistakeInUse(call, hosted, isReadOnly);
  }

  private static Reply.Builder mistakeInUse(Call call, HostedType type, boolean isReadOnly) {
    if (!isReadOnly && (call.getFromQuery() || call.getOrigin().getReadOnly())) {
      return Replies.error(
          Status.NOT_READ_ONLY, "%s.%s writes, so use POST".formatted(type.name, call.getMethod()));
    } else if (call.isPlain()) {
      return null;
    } else if (!isReadOnly && call.getCaller().getReadOnly()) {
      return Replies.error(
          Status.FORBIDDEN,
          "%s.%s writes, and the token may only read this object"
              .formatted(type.name, call.getMethod()));
    }
    String bytes = call.getBytesArgument();
    if (!bytes.isEmpty() && type.code.formOf(call.getMethod(), bytes) == ParameterForm.TEXT) {
      return Replies.error(
          Status.BAD_REQUEST,
          "argument '%s' is a string, so send it as JSON and not as bytes".formatted(bytes));
    }
    return null;
  }

  static Reply.Builder unknownType(String typeName) {
    return Replies.error(Status.UNKNOWN_TYPE, "there is no type '%s'".formatted(typeName));
  }

  private static boolean isVisible(String method, Call call, ObjectType type) {
    return type.methods().contains(method)
        && (call.hasOrigin() || !type.exposure().internalMethods().contains(method));
  }

  /** The host goes by the time of the call's own key when it looks up or records another form. */
  private static boolean fitsKey(String form, Call call) {
    return form.isEmpty()
        || (Lengths.fits(form) && Keys.timeOf(form) == Keys.timeOf(call.getKey()));
  }

  public static boolean isSound(ClaimAhead claim, Layout layout) {
    return Lengths.fits(claim.getObject()) && layout.isShard(claim.getShard());
  }
}
