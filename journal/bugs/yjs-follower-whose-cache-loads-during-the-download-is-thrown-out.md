# A Yjs follower whose cache loaded during the download was thrown out

- **Found by** the tester of clients.
- **How it showed:** A follower on a slow line applied its cached copy of the room, and was closed with 4403.
- **Cause:** The edge asked what the client has before it sent the document. After the answer, any insertion counts as the follower's own.
- **Fix:** A follower is asked only after the document, so that its cache is then no news. Asking the room about each later insertion would have let any reader make the edge parse megabytes.
- **Cost:** A follower sees the others' awareness one round trip after the document.
- **Test:** `YjsSocketTest.follower_isAskedWhatItHasOnlyOnceItHasTheDocument`
