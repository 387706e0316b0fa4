package io.tenure.host;

import io.tenure.cluster.Layout;
import io.tenure.wire.Call;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.Keys;
import io.tenure.wire.Lengths;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;

/**
 * Checks what an edge or another host names, before this host claims or stores anything under it. A
 * shard would refuse the whole batch, and with it the commits of other objects.
 */
final class CallCheck {
  private CallCheck() {}

  /** The answer to a call that cannot be taken, or null. */
  static Reply.Builder refusalOf(Call call, Layout layout) {
    if (!Lengths.fits(call.getObject())
        || !Lengths.fits(call.getKey())
        || !Lengths.fits(call.getOrigin().getObject())) {
      return Replies.error(Status.BAD_REQUEST, "a name or a key is too long");
    }
    if (!fitsKey(call.getRivalKey(), call) || !fitsKey(call.getMarkerKey(), call)) {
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

  /** The host goes by the time of the call's own key when it looks up or records another form. */
  private static boolean fitsKey(String form, Call call) {
    return form.isEmpty()
        || (Lengths.fits(form) && Keys.timeOf(form) == Keys.timeOf(call.getKey()));
  }

  static boolean isSound(ClaimAhead claim, Layout layout) {
    return Lengths.fits(claim.getObject()) && layout.isShard(claim.getShard());
  }
}
