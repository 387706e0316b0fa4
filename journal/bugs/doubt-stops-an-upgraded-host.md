# A doubt about an initializer stopped every upgraded host

- **Found by** a tester, before any release had it.
- **How it showed:** A cluster of 0.4.0 was upgraded with the very same jar in `--app`. Its hosts refused that jar, and served no objects. A class had once gained a member, and was part of a migration's old type, or of a method that was no longer sent.
- **Cause:** The [doubt](overridden-initializer-is-believed.md) spared a member that some recorded shape had. Code that only reads a shape records none, so such a member always looked new.
- **Fix:** The registry has one entry for a host's start and one for a deploy, and only the second computes doubts. It leaves out each place whose shape is recorded, or is that of the running code.
- **Cost:** A new jar that arrives by `--app` is not checked for an overridden initializer, as in 0.4.0.
- **Test:** `RecordedShapesTest`, and `operator-limits/upgrade-serves-no-objects-if-a-migrations-old-type-has-gained-a-member.js`.
