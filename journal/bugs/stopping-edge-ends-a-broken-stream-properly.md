# A stream whose edge ended passed for whole

- **Found by** a tester, behind nginx, which asks in HTTP/1.0. [An earlier entry](broken-stream-passes-for-whole.md) had admitted the same for Node's `http2`.
- **How it showed:** After SIGTERM or SIGKILL of the edge, a part of the body ended without an error.
- **Cause:** The edge asked for a reset only when it broke a body off itself. The kernel closed a dead process's sockets in the ordinary way.
- **Fix:** `UnfinishedBodies` sets `SO_LINGER` to 0 for as long as such a body is under way, and closes without TLS's closing notice. Node overlooks a reset that follows a GOAWAY, so a stopping edge also resets each stream before it ends.
- **Cost:** Two system calls for such a body. When that connection is closed, other answers that its kernel has not sent yet are lost, and their clients get an error.
- **Left:** Node's `http2` still reports no error if the edge is killed in the seconds between its GOAWAY and its end.
- **Test:** `lost-edge.js`, which the system test `StreamsTest` runs. No test covers it over TLS.
