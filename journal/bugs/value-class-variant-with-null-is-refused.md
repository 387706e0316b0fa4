# A value class that held null was refused as a variant

- **Found by** the second tester of the clients.
- **How it showed:** A client sent back `{"@type":"Cash","till":null}`, which it had been given, and got a 400.
- **Cause:** `KotlinVariantReader` refused null without asking whether the property is nullable.
- **Fix:** It asks, which costs nothing for other values.
- **Test:** The sample `Bill` in `KotlinAndLombokTest.everyShape_arrivesWholeByEveryRoute`.
