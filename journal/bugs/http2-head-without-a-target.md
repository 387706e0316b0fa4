# An HTTP/2 head without its method, scheme or path was not refused as malformed

**Found by** `h2spec`. A request without `:scheme` was served, and one without `:method` or `:path` was reset with `INTERNAL_ERROR` or not in time.

**Cause.** Only Netty's translation to HTTP/1.1 looked at those fields, after the stream had been opened.

**Fix.** The stream is reset with `PROTOCOL_ERROR` before it opens.

**Test.** `Http2StreamsTest.headLacksItsMethodSchemeOrPath_…`, which was seen to fail.
