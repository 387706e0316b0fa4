# A forgery whose read timed out blocked a half-done webhook

- **Found by** a tester.
- **How it showed:** A handler read its secret by an independent call, which timed out for a forgery while the real request was half done. The sender's retries then got `key_expired` for good.
- **Cause:** Under a half-done key, a read is sent as a call that may write, and only its reply says otherwise. A timeout has no reply, so the forgery counted as having applied a call.
- **Fix:** A call that has not succeeded uses up no key if the caller's code says that its method only reads. Should newer code have written there, the key merely stays half done.
- **Cost:** None.
- **Test:** `PublicPathsTest.requestIsHalfDone_aForgeryThatIsJudged…`, and `record/forgery-whose-read-times-out-blocks-a-half-done-webhook.js`.
