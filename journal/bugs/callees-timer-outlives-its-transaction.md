# A callee's timer outlived its transaction

- **Found by** two testers.
- **How it showed:** An order was saved although its client got 409, or was saved twice.
- **Cause:** A callee that had changed only a field and a timer voted "unchanged", and so never heard of the abort.
- **Fix:** A kept callee always prepares.
- **Cost:** A call of a kept instance that writes nothing now costs two commits there. Mark such a method as read-only.
- **Test:** `KeptInstanceModelTest`.
