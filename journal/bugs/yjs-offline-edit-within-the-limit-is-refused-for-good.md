# An offline Yjs edit within the limit was refused for good

- **Found by** the tester of clients.
- **How it showed:** 13 million booleans, 12.4 MiB, were closed with 4409.
- **Cause:** A part holds only about 12,000 values, and an update could have 1,000 parts.
- **Fix:** It may have 4,000, which is enough for 32 MiB of the smallest values.
- **Cost:** An update that is built to fall into parts takes four times as many turns before it is refused.
- **Test:** `SmallestValuesTest`
