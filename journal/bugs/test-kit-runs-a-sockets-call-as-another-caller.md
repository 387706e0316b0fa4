# The test kit ran a socket's call as another caller

- **Found by** the tester who followed the documents as a new user.
- **How it showed:** A test connected as ann and then as bob. A call on ann's socket ran as bob, where a cluster runs it as ann.
- **Cause:** `LocalClient` kept no caller for a socket.
- **Fix:** It keeps the caller who opened each.
- **Cost:** A test that named its caller only after connecting must now do so before.
- **Test:** `CallerTest.aCallOnASocket_runsAsTheCallerWhoOpenedIt`
