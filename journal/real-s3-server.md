# The history on a real S3 server

Buckets with versions had been tested only against mocks that we wrote ourselves, from the same reading of S3 as the code.

`checks/defects/field/history-on-a-real-s3-server.js` runs three nodes against MinIO 2025-01-20, from conda-forge, as a user who has only the rights that the manual names. It writes, kills the server and writes on, and starts it again. It compares the feed with an export, sets an object back, and erases another. It then unpacks every version of every file with MinIO's own client. After an erasure that has succeeded it also verifies the archive, takes a backup, and restores a new cluster from the archive.

| Bucket | What happened |
|---|---|
| Without versions | All was right |
| With versions | All was right, and no version had the erased text |
| Versions are suspended after the first writes | The same |
| Object Lock, in compliance mode | `erase` failed, and said "Object is WORM protected" |
| `s3:DeleteObjectVersion` is denied | `erase` failed, and said "Access Denied" |

Nothing had to be mended. The script itself failed twice at first, since a store had replaced a file between its listing and its download.

Each kind ran to its end once, with fewer than 200 versions. So a listing of versions that takes several pages is still tested only against a mock, and Amazon's own service not at all.
