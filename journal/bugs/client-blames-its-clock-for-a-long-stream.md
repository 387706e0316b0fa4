# A client blames its clock for a long stream

A tester found it. It is open, and 0.4.0 has it too.

- **How it shows:** A client's `fetch` gives a streamed body up after 12 s, repeats it, and gets `key_expired`. From then on its keys carry no time, so each leaves a mark for good.
- **Cause:** `blamesTheClock` takes every `key_expired` for a wrong clock.
- **Test:** `checks/defects/programs/client-blames-its-clock-for-a-long-stream.js`.
