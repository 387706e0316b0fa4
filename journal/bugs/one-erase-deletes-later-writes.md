# One `erase` deleted later writes too

A tester found this. An object with a message under way was erased. After the command had printed "Deleted", a client created the name afresh, and the command deleted that acknowledged write twice more. It exited with 0.

Every request was a whole new erasure, and the command repeated its requests: for objects with unfinished work, and after any passing failure.

Each command now has an id, and the object remembers its last 256 (`Erasure`). A repeat deletes nothing. The command prints the id, and `--id` takes it up after an interruption. A command without that is a new erasure, since an operator who is told "Erased" must not find the object's present state still there.

The repeats had a purpose: a hook of the unfinished work may save the object's data again, and nothing tells its writes from a client's. Marking every commit by its origin would have touched the common path. So the work now gets its 12 s before the deletion. If some is left even so, a repeat erases again only an object that is still blank. Otherwise the command keeps the writes, says so, and exits with 1.

The same record has a cursor over the rows of senders, so an object with more than 4,096 of them is now erased whole.

The cost is that such an object is deleted up to 12 s later, and that `erase` is refused until an upgrade from format 5 is over.

The tests are in `ErasureTest`, and the script is `checks/defects/change/one-erase-deletes-later-writes-too.js`.
