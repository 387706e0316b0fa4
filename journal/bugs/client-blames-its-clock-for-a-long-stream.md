# A client blamed its clock for a long stream

- **Found by** a tester. 0.4.0 has it too.
- **How it showed:** A client's `fetch` gave a streamed body up after 12 s, repeated it, and got `key_expired`. From then on its keys carried no time, so each left a mark for good.
- **Cause:** `blamesTheClock` took every `key_expired` for a wrong clock.
- **Fix:** Both clients blame the clock only if every attempt of the call was refused, so that none can have used the key.
- **Cost:** With a wrong clock, a call whose first answer is lost teaches the client nothing, and the next call does.
- **Test:** `calls.test.js`, `CallsTest`, and `checks/defects/programs/client-blames-its-clock-for-a-long-stream.js`.
