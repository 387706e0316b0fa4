# Finds and leads from the third tests of the operator's tools and of the clients

| Item | Outcome |
|---|---|
| A deploy stranded the work of deleted objects | [Fixed](bugs/deploy-strands-the-work-of-deleted-objects.md) |
| Two vouches could look the same | [Fixed](bugs/two-vouches-look-the-same.md) |
| An old `restore --object` worked on a newer cluster | [Fixed](bugs/old-command-restores-an-object.md) |
| A second PEM key in `--jwt-keys` was ignored | [Fixed](bugs/second-pem-key-is-ignored.md) |
| TypeScript stored a `Date` without its named members | [Fixed](bugs/typescript-drops-members-of-a-date.md) |
| The TypeScript client garbled a handler's headers | [Fixed](bugs/typescript-client-garbles-headers.md) |
| `useEvents` skipped events when its parameters changed | [Fixed](bugs/use-events-skips-events.md) |
| `useObjectState` gave up a load for a passing reason | [Fixed](bugs/use-object-state-gives-up-a-load.md) |
