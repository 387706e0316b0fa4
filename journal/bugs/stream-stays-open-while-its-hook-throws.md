# A stream stayed open while its `onEffect` kept throwing

- **Found by** the author of streams, who admitted it.
- **How it showed:** The client had the whole body, and waited without end for the response to finish.
- **Cause:** A body ends properly once `onEffect` is saved, and that hook is tried until it succeeds.
- **Fix:** The response breaks off at the hook's fifth failure, after about 15 s. The hook is still tried. To break at the first would fail responses for a passing refusal.
- **Cost:** A hook that succeeds later no longer ends its response properly.
- **Test:** `ResponseStreamTest`.
