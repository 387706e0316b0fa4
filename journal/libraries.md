# Libraries in an application

## The problem

A project from `tenure new` merged its libraries into one jar with the shade plugin. Three trials failed. With Bouncy Castle the jar did not load, because it kept a signature that no longer fitted.
Of two JDBC drivers, `ServiceLoader` found one. After a reload, `DriverManager` found none.

## Options

**Configure the merge.** A filter for signatures and a transformer for services would have mended the first two. We did not build it. Every other file that libraries share by name would need a rule of its own,
such as Log4j's plugin cache, `reference.conf` and Spring's factories, and each library would still lose its manifest.

**Carry the libraries whole (chosen).** The jar holds them in `META-INF/lib`, and the loader treats them as a class path. No rule names a library, and a deployment is still one file.
They are unpacked to real files rather than read from memory, because Spring and Flyway scan a jar by reopening it.

The third failure has another cause: the JDK keeps lists for the whole process. Security providers, MBeans and shutdown hooks are of the same kind.
We considered sending `DriverManager`'s calls to a list for each loader. That needs no cleaning up, but reflection and the JDK's own callers would see another list.
Loading the drivers together with the jar would run users' code outside any turn. So the weaver puts a notice before each use of such a list, and `Registrations` does the work then.
A retired loader's entries go after 25 s, since a turn that spans the reload may still want its driver.

## Trials

We guessed that the weaver would fail on large generated methods or on old class files. It did not. We linked 65,098 classes, of 32 libraries with their dependencies and of the server's own,
both woven and plain. Only 21 failed that link in a plain loader, all for want of `Unsafe` or `java.lang.foreign`.

Then a project with 39 libraries, a jar of 130 MB, ran 24 uses in an effect, before and after a reload. They covered Flyway, Spring, JAXB, Hibernate Validator, Groovy, Typesafe Config, ICU, Lucene, JSqlParser, Gson, Guava,
Kotlin's reflection and coroutines, POI, PDFBox, OkHttp, Apache HttpClient, Reactor Netty, gRPC, the making of a Kafka producer, and the finding of four JDBC drivers. The first design failed in four ways:

| Failure | Change |
|---|---|
| On the common pool, `ServiceLoader` and JAXB found nothing | `ContextLoaders` |
| Gson could not read a class without a plain constructor | `BareInstances`. A cut-down class named `Unsafe` was rejected, since Netty and protobuf choose their fallback by its absence |
| Maven had chosen SLF4J 1.7, which dropped every line | The fallback logger brings SLF4J 2 |
| Each reload unpacked 130 MB again, and a stopped node left it all behind, despite `deleteOnExit` | `UnpackedLibraries` names files by content, and deletes them in a hook of its own |

With those changes all 24 worked, twice. Three nodes that shared two cores were ready after 22 s with that jar, and had all reloaded it 8 s after the build (one run).
`ReleaseArchiveTest` keeps a smaller set, with Bouncy Castle, HikariCP, Logback, Log4j, Jackson 2 and protobuf 4.

A second trial ran 29 libraries on this loader and on 0af4bc01's, among them Hibernate, jOOQ, Liquibase, MyBatis, Guice and Rhino. Only ClassGraph failed, on both, for want of `Unsafe`. It found three other faults:

| Failure | Change |
|---|---|
| A URL that was resolved against a resource's inherited our handler. A name from the jar's root was malformed, and a name in another jar was read from the wrong one | `EntryUrls` leaves parsing and other jars to the JDK |
| Once the temporary folder was emptied, Spring could not scan a library, and under `--reload` Flyway silently found no migration | `OpenJar` has its file unpacked again, and a node that has lost its copy reloads |
| With `--reload`, each node left its copy of the application behind | The copy lies in the folder of the libraries |

Old loaders also outlived their reloads. We suspected the libraries, but a heap dump showed a chain of `TurnThread`s: each held the slow turn that had caused its start, and that turn held the thread before.
So a host kept every turn that had lost its loop, with its request, whether or not it reloaded. A thread now forgets its work when it starts.

## Left as it is

An application cannot bring its own Jackson 3. If it did, the host would silently ignore annotations such as `@JsonSerialize`, whose classes would no longer be the host's.
The idle threads of a library's pool still keep old classes in memory after a reload.
