# Maven artifacts without a registry

## The problem

A new project named Tenure's jars by `system` paths, so it had no poms, sources or Javadoc, and Maven did not know their libraries. The archive's Java client had no libraries at all.
An ordinary repository mends that, but Maven caches a release for good, and a checkout changes while its number stays.

## Options for the cache

| Option | Why not |
|---|---|
| `-SNAPSHOT` | All projects on a machine would share one cached copy, whichever checkout made them |
| A cache for each project | Every project would download all its plugins again |
| `mvn install` | The project would not build on another machine |
| A digest in every version | A release would have no plain number |

These were only reasoned about. We chose the plain number for an archive, and the number with a digest for a checkout. The build is reproducible, so the digest changes only with the code.
The cost is about 8 MB in Maven's cache for each build that a project was made from, and one line of settings where a mirror captures all repositories.

## The JUnit extension

With the server as an ordinary dependency, its protobuf 3 would compete in Maven's choice of versions with a protobuf 4 that some library needs, and its SLF4J provider with Logback.
So the published jar holds the server and its libraries under relocated names, and depends only on the API.
Jackson stays shared. The project imports the host's Jackson BOM, or a library's older `jackson-annotations` could win by being nearer in the tree.

## Links in the archive

The archive has the manual, the journal and the examples' source. A link to anything else that exists in the checkout becomes plain text. Packing the whole source would have kept those links,
but would put a second checkout, which cannot be built, into every container image.
