# The undo of a repeated restore loses writes

A tester found it.

## How it showed

`restore --type` was interrupted and run again. The moment that it printed left the objects of the first run set back.

## Cause

`Undo` knew only the restores that had this run's random id.

## Fix

Each object's record of a restore now has a `RestoreRun`: a hash of the command's moment and selection, and the time at which its first run began. A repeat finds those records, adopts that time, and reads the archive from there. A run that has printed its moment tells its objects that it has ended.

| Option | Why not, or why |
|---|---|
| Print the moment in a shutdown hook | A killed command runs none |
| Derive the restore's id from the command | Two commands at once would mix their pieces |
| Take up any earlier run of the command | A nightly reset to one moment would always print its first night's undo |
| Infer from the objects that are left whether a run has ended | A run that is killed while it waits for the archive has none left, and has printed nothing |
| **Record the run, and its end** | Chosen |

## Cost

Some 25 bytes in each restored object, one more question to each named object, and one more commit in each restored one. A run whose hosts were of 0.4.0 is not taken up.

## Test

`RepeatedCommandsTest`.
