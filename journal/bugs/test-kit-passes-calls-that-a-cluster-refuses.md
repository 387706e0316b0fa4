# The test kit passed calls that a cluster refuses

- **Found by** the tester who followed the documents as a new user.
- **How it showed:** Arguments and bodies of over 1 MiB, names of 0 or 257 bytes and the path `/pub/../x` passed in a test. A `HEAD` had a body.
- **Cause:** Those checks are the edge's, and `LocalClient` stood in for it without them.
- **Fix:** Both kits pass through `LocalClient`, which uses the edge's own checks. One argument of bytes counts without base64, since a client sends it as the body.
- **Not changed:** In Vitest, an anonymous `fetch` of a private path throws, as the TypeScript client does.
- **Cost:** None.
- **Test:** `EdgeChecksTest`
