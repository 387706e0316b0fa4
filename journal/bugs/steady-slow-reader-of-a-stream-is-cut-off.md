# A steady, slow reader of a stream was cut off

- **Found by** a tester. 0.4.0 has it too.
- **How it showed:** A client that read 16 KB/s without a pause was cut off after 72 s.
- **Cause:** `StreamedResponse.ticked` saw progress only when a whole write had entered the kernel, which takes no more until much of its buffer of some MiB is free. The idle timeout of an ordinary response had nearly the same fault.
- **Fix:** Both ask `Uptake`, which also counts the packets that the client has acknowledged, and parts of a write. A stream of HTTP/2 gains by its connection's packets only while its client leaves it a window.
- **Cost:** One system call in 10 s for a stream that is behind. Without epoll, as on macOS, the kernel is not asked. A client's own kernel makes room in steps, so one that takes less than such a step in a minute still looks stalled.
- **Test:** `UptakeTest`, and `checks/defects/programs/steady-slow-reader-of-a-stream-is-cut-off.js`.
