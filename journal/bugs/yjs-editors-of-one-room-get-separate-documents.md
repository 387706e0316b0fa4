# Editors of one Yjs room got separate documents

- **Found by** the tester of clients.
- **How it showed:** With a first parameter named `user[id]`, the query became part of the room's name.
- **Cause:** `YjsTarget` allowed fewer characters in that name than `encodeURIComponent` writes.
- **Fix:** It allows them all.
- **Cost:** An unescaped name that ends like `?it's=1` is now taken for parameters. A final space is dropped by the client, so no edge can see it.
- **Test:** `YjsTargetTest`
