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
