# A simulated socket outlived its loop

- **Found by** `SchedulesTest`, with seed 105.
- **How it showed:** The harness halted with "the loop has ended" when it reset a host's connections.
- **Cause:** A loop closes its sockets as it ends, by way of its poller, which knows no simulated ones. The host's rehearsal had ended its loops, and the reset woke one of its sockets.
- **Fix:** A simulated channel closes itself when it finds that its loop has ended. No seed, limit or check has changed.
