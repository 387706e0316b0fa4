# A steady, slow reader of a stream is cut off

A tester found it. It is open, and 0.4.0 has it too.

- **How it shows:** A client that reads 16 KB/s without a pause is cut off after 72 s.
- **Cause:** `StreamedResponse.ticked` sees progress only when a whole write has entered the kernel, which takes no more until much of its buffer of some MiB is free.
- **Test:** `checks/defects/programs/steady-slow-reader-of-a-stream-is-cut-off.js`.
