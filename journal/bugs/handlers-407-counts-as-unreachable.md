# A handler's 407 counted as no answer in the TypeScript client

- **Found by** a tester.
- **How it showed:** `object.fetch` repeated the request under its key until its time was up, and threw with the code `unreachable`.
- **Cause:** The status is meant for proxies, and `fetch` turns it into a network error that shows neither the status nor the headers.
- **Fix:** To a request with `Sec-Fetch-Mode`, which `fetch` sets by itself, an edge sends 403 and `Tenure-Status: 407`. The client puts the status back. A header of the client's own would have cost pages a preflight, which earlier edges would refuse.
- **Cost:** A plain `fetch` sees 403 in place of a network error. Browsers send that header only over HTTPS and to the local machine, so other pages are as before.
- **Test:** `ProxyStatusTest` and `calls.test.js`.
