# Work that never ran, and classes that differ from their manifests

The options below were weighed by reading. Only the chosen ones were built, and none was timed.

## Work that never ran

Alarms, hooks, messages and effects each worked out for themselves whether code had run, and each missed a way in which a Node process can be lacking. `Outcome.notRun` now says it once.

The first change of presence must also keep its place. Holding it at the head of the queue would block an operator's deletion, and the bookkeeping that drains a full outbox. So other code ends as not run until that change has been told.

## Loaded classes

A worker could have corrected the manifest. But a host has read that before any worker starts, and a corrected `@typeName` would move a type away from its data. So the bundle is refused, with the remedy. Marks are kept by class and name, since another decorator may replace the function.

## Effects' events

Holding events back in the worker would move 768 MB into a process with a heap of 512 MiB, and would not protect a host from stored bundles. So the host stops reading instead.

## Leads

- Fixed: a killed process cost an effect an attempt; the wait for a process counted towards a turn; a starved turn failed for good; `@internal` on a class was ignored; nested unions confused bytes with strings; a throw in `queueMicrotask` was lost; a handler's query was escaped; `TRACE` got 500.
- By design: stored values are not checked against declared types, a waiting call may run early, and a blocking effect restarts the others, which effects must bear anyway.
- Not followed: a node with `--app` ends if its first process is killed while it loads; a rejection's data with half a surrogate pair in a name becomes null; a module's own timers; `-0` is sent as 0.
