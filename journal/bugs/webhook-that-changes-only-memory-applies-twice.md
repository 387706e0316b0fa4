# A webhook that changed only a timer or a field applied twice

- **Found by** two testers.
- **How it showed:** A handler gathered an order in a field, and a timer saved it. Each repeat with other headers added the order again.
- **Cause:** Only writes and sends used a key up.
- **Fix:** A timer sets the turn's mark. A status below 400 uses up the key too, unless the fields are proven to be as before. See [the design](../kept-instances-and-keys.md).
- **Cost:** Where that cannot be proven, a forgery that is answered below 400 uses up its key.
- **Test:** `KeptInstanceModelTest`, `field-snapshot.test.ts`, and `record/webhook-that-only-changes-a-field-applies-twice` among the defects.
