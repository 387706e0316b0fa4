# `erase` keeps a key of 43 characters

This is open.

- **Found by** a tester of [the hashing of marks](erase-leaves-idempotency-keys.md).
- **How it shows:** A call that has called independently has a key of 43 letters, digits and dashes, which ends in one of 16 characters. After `erase`, its mark still spells it out, in the stores, the archive and new backups.
- **Cause:** An early release made keys of that form of a caller and its key. Only such a mark tells a host to refuse a retry that has no token, so none is hashed.
- **Why it stays:** An object's lease says whether it can have such old keys, but the archive's scrubbing sees marks apart from their leases. To hash them all could let an old call apply twice.
- **Test:** An expected failure in `ScrubTest`, and `checks/defects/third-fixes/erase-keeps-a-key-of-43-characters.js`.
