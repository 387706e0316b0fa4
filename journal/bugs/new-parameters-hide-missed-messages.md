# `useEvents` did not tell of the messages between two sockets

- **Found by** a tester, by reading.
- **How it showed:** New `parameters` replaced the socket, and `onMissedMessages` was not called.
- **Cause:** A subscription tells only of its own reconnections, and the hook made a new one.
- **Fix:** The hook calls the handler once the new socket is open.
- **Test:** `react.test.js`.
