# The tldraw example did not survive photos

A tester of the connectors found it.

- **How it showed.** One photo of 1.7 MB threw all viewers out again and again, and its author's later changes were never saved. After ten photos of 1.4 MB, no newcomer could open the drawing.
- **Cause.** The page kept files inside the drawing. A row over 2 MiB, or a drawing over 16 MiB, failed its turn. That ended the instance, and tldraw's client tried the same again.
- **Fix.** The page puts each file into an object of its own. The room judges a change's size before tldraw applies it, and closes its author's session with a reason, on which tldraw's client stops. A change that goes to several viewers is sent once, so their number does not count against the turn.
- **Cost.** Each message is parsed twice, and each patched record costs one more query.
- **Tests.** Two cases in `examples/tldraw/test/viewers.test.js`, which needs Chromium and is run by hand. The scripts are `connect/tldraw-room-loops-on-a-pasted-photo` and `connect/tldraw-room-with-ten-photos-never-opens-again`.
