# The first five minutes

## The problem

Tried as a new user would, Tenure failed. The README's own `Counter` clashed with Quillroom's in `dev`. The example's build
could not be copied out of the repository. Each change of code meant restarting three nodes, what the code printed went to
files that nobody was told about, and an object could be tested only on a cluster. No test had noticed, because every test
was written from inside the repository. Now `TutorialTest` follows the tutorial in a folder outside it.

These choices were made by argument, and not by measuring.

## How a new project finds Tenure's jars

They are not in a public repository.

- **`mvn install`** changes the user's machine, and the project then builds on no other.
- **A file repository inside the project** is copied into Maven's cache, where it goes stale, and is bypassed by a mirror that
  covers every repository.
- **Jars inside the project, with the scope `system`,** have neither fault. That scope has no transitive dependencies, but
  each jar's manifest names its libraries, and both the compiler and the JVM follow it. We chose this. It adds about 8 MB to
  a project, and should give way to ordinary dependencies once the jars are published.

The project also selects a JDK 25 toolchain by itself, because Maven often runs on an older JDK.

## Reloading

Restarting the nodes would close sockets, because in `dev` each process is an edge too. So the hosts load the new jar in place.

The host could already reload its classes, to recover from a leak, and then only dropped its instances. That is not enough
for *different* code. An edge remembers which methods of a subscribed object are read-only, and lets identical reads share one
call. If such a method became a write, two calls could be applied as one. An activation also decides once whether its type has a
presence hook. So a reload releases every object, exactly as a move to another host does, and all of that is learnt afresh.

A build overwrites its jar in place, and a JVM reads classes from a jar only when it needs them. So a host that reloads runs
from a private copy, and a failed build cannot harm the version that is running.

## The JUnit extension

- **The real host and shard, on a simulated clock,** would be the most faithful. But a month of test time would take millions of
  lease renewals, and users would see leases and batches that are none of their business.
- **A mock of the state** would accept values and arguments that a cluster refuses.
- **The real runtime over state in memory** is what we built. Binding, stored values and their limits are the hosts' own code. The
  price is that each new ability of a host has to be added here too.

Objects are usually final classes, so a test cannot be given a subclass as a proxy. A lambda that is handed the instance would bypass
argument binding and `@ReadOnly`. The extension takes a method reference instead, looks up its name, and calls by that name through JSON.
The compiler checks the call, and the runtime treats it like any other.

## Configuration

Configuration and secrets share one method, because object code does the same with both. They differ in how they reach a host:
a secret comes from a file. Values are not stored in the cluster, so no secret ends up in a log or a checkpoint. The price is that
the operator has to give every host the same ones.

## Who serves Quillroom's page

An edge could serve it, but in `dev` the first edge is also the node that the page invites you to kill, and a reload would then fail.
It would also put a way to kill processes into the code that every real node runs. So the `dev` process serves the page and does the
killing. The page is then on another origin than the edges, which makes the demo a test of CORS as well.

The page needs the TypeScript client, and `dev` must work without Node. We commit a compiled copy, and a test fails when it is out of date.
