# A first request for a stream got `key_expired`

- **Found by** a tester.
- **How it showed:** Nine times around a change of owner, a request whose handler had answered with an effect's stream got `key_expired`.
- **Cause:** The edge took every stream that the owner did not have for that of a repeat.
- **Fix:** If the epoch has changed, or the edge has sent the request twice, the response begins and breaks off, as after any failover. A retryable error was ruled out, since the retry could only get `key_expired`.
- **Cost:** None.
- **Test:** `LostStreamTest`.
