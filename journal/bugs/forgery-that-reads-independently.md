# A forgery that read independently blocked a half-done webhook

- **Found by** a tester, in [an earlier fix](forgery-meets-a-half-done-webhook.md).
- **How it showed:** The handler read its secret by an independent call. A forgery under a half-done webhook's key then used that key up, and saw the turn's ids.
- **Cause:** A retry sends every independent call as a write, since other code may have applied it. That alone made the attempt one that may have changed others.
- **Fix:** What counts is how the calls have ended. The transaction lists them, with those of its callees. One that has only read, or has failed, is no change.
- **Cost:** None. An independent call that succeeds at a method which is not read-only still counts, even if that writes nothing, and so does one that times out.
- **Tests:** `PublicPathsTest`, and `second-fixes/forgery-that-reads-independently-blocks-a-half-done-webhook` in `checks/defects`.
