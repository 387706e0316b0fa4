# `erase` kept a key of 43 characters

- **Found by** a tester of [the hashing of marks](erase-leaves-idempotency-keys.md).
- **How it showed:** A call that had called independently had a key of 43 letters, digits and dashes, which ended in one of 16 characters. After `erase`, its mark still spelled it out, in the stores, the archive and new backups. So did a key that an early release had stored in quotes or capitals.
- **Cause:** Only a mark of such a form tells a host to look for an early release's keys, so none was hashed. The archive's scrubbing sees marks apart from their leases, and cannot tell whether an object is that old.
- **Fix:** The host needs the form, and not the key. Every mark is hashed, and one of a fixed text in the same form stands in for it.
- **Cost:** Up to two small rows for an erased object. In a cluster that is restored from the archive, an erased object that may still have keys of format 1 can refuse opaque keys without a token needlessly.
- **Test:** `ScrubTest`, and `checks/defects/third-fixes/erase-keeps-a-key-of-43-characters.js`.
