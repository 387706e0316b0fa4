# Two tests of nginx shared a port

- **Found by** the suite, in one run.
- **How it showed:** A test got an empty answer, and nginx logged "Address already in use".
- **Cause:** Each test asked the system for a free port, closed it, and gave it to nginx. Two got the same one, and the second took the first one's nginx for its own, since that answered.
- **Fix:** A test waits for its own nginx's pid file, which is written once it listens, and otherwise tries another port. The tests' demands are unchanged.
