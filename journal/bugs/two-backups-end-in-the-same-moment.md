# On an S3 store without conditional puts, two backups could replace each other

Who found it was not recorded.

## How it showed

By reading, and then against a stand-in store that ignores `If-None-Match`. While one backup's put of the manifest was on its way, another found the place empty, put its own and read it back. Both succeeded, and only one was left.

## Cause

[Looking and then putting](older-backup-overwrites-a-newer.md) are two steps.

## Fix

A writer first puts an empty file `MANIFEST.claim-ID`, and lists the claims. It goes on only when its own is the only one, and deletes it at the end. Of two writers at least one sees the other's claim, and the one whose claim sorts last gives way.
This needs a store whose listings show every put that has been acknowledged, as Amazon's do. The conditional put is still made.

A command that dies in that moment, or whose put of the manifest fails, leaves its claim. A later backup to that place is then refused at its start, and names the file to delete.

## Cost

Four more requests for each backup to S3. The format is unchanged.

## Tests

`S3StorageTest.oneWritersPutIsOnItsWay_anotherDoesNotSucceedMeanwhile` fails without the fix. `OverlapTest` runs the commands against S3Proxy.
An independent review found that any failed request left the claim, and that the next backup then said that the place held a backup. `S3StorageTest.theStoreFailsBeforeThePut_…` failed until that was mended.
