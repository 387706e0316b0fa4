# Tiny kept instances were ended on a small host

A tester found it in [the limit on kept memory](one-kept-object-holds-its-memory-many-times.md), before that was released.

- **How it showed.** A host with 2 GiB had 1,100 kept instances of one number each. It killed their processes again and again, which closed raw sockets.
- **Cause.** `KeptMemory` added up resident sizes, which include Node's shared code and an idle process's heap, once for each process.
- **Fix.** It counts only the private memory that a process has gained since it was taken for kept instances.
- **Cost.** The processes may together exceed the limit by their idle sizes. Garbage that has not been collected yet still counts.
- **Tests.** `KeptMemoryTest`, and the script `connect/tiny-kept-instances-are-ended-on-a-small-host`.
