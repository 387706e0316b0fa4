# Leads from the tests of the runbook and of the second record

| Lead | Outcome |
|---|---|
| A replacement with a wrong `--region` joins its groups | [Fixed](bugs/replacement-in-the-wrong-region-joins-its-groups.md) |
| Dead letters' ids are used again after a restore | [Fixed](bugs/dead-letter-ids-are-reused-after-a-restore.md) |
| A socket's interrupted call can be overtaken | [Fixed](bugs/interrupted-socket-call-is-overtaken.md) |
| An interrupted alarm runs before the `first` change of presence | Cleared by reading. That turn began under the last owner, and must find the same state, or its independent call may get other arguments and apply twice. The hook's own changes still begin with `first` |
| A callee refuses a derived key as expired, and the client gets `object_failed` | [Fixed](bugs/late-retry-of-a-half-done-call-is-a-500.md) |
| A full disk blocks reloads of certificates | [Fixed](bugs/full-disk-blocks-reloads-of-certificates.md) |
| Revocations match by the issuer's name for good | Cleared by reading. In X.509 a name and a serial number identify one certificate, and an authority may sign its lists with another key. Matching by key would ignore those lists in silence, whereas a reused number is refused with a clear reason |

## From the last tests of the record, the operator's tools and the clients

| Lead | Outcome |
|---|---|
| An edge that is restarted as a host lacks the secret behind random ids | [Fixed](bugs/former-edge-runs-turns-without-the-id-secret.md) |
| A warning of slow commits repeats an answer without its claims | [Fixed](bugs/warning-of-slow-commits-passes-for-an-answer.md) |
| A root signs tokens if the intermediate is missing | [Partly fixed](bugs/root-of-a-broken-chain-signs-tokens.md) |
| The count of `onPresence` is too low some seconds after a restart | Cleared by a run of three nodes with three restarts. Each time, only the object whose home had restarted counted from 0 again, 3 to 5 s after that node was ready, as it must on moving back. The count was right within 0.4 s. The manual says so of every activation |
| A transfer's sweep during a read of events causes a false reset | Cleared by reading. The sweep follows the transfer's commit, which raises the revision of the shard's share table. `ShardShares.unlessChanged` declines every read that began before that, and later ones are forwarded. An aborted arrival's events are not read, since its lease shows as arriving |
| A malformed body gives 500 in TypeScript | [Fixed](bugs/malformed-body-fails-a-typescript-handler.md) |
| `response.constructor` is not `Response` | [Fixed](bugs/responses-constructor-is-not-response.md) |
| A handler's 407 is `unreachable` for the TypeScript client | [Mended](bugs/handlers-407-counts-as-unreachable.md) |
| That client unpacks a gzip body, and keeps `content-encoding` | Cleared. Every `fetch` does both, and the body arrives whole (`calls.test.js`). Which codings are unpacked depends on the runtime, so the client cannot always know when to drop the header |
| S3's statuses 507 and 520 to 524 are not repeated | [Fixed](bugs/s3-statuses-of-a-full-store-or-a-proxy-are-final.md) |
