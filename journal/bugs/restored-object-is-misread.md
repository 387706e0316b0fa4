# A restored object could be misread

It was found by reading.

A deploy with `--forget` says that no value of an earlier shape is left. `restore --object` or `--type` then brought such a value back and exited with 0. The code could not read it, or took it for another.

The command now reads the shapes that the backup or the moment has recorded, and holds the running code to them as a deploy would (`PastShapes`). It refuses an object that has a value of a doubtful field and version, before it changes any. A value does not say with which shape of its version it was written, so `--forget-shapes` lets the operator overrule that.

It cannot compare during an upgrade from format 5, or without the history of the code's shard. It then says so and goes on, since a restore must work on such days too. SQL migrations are not compared.

The cost is that a restore from an archive also rebuilds the object that stores the code.

The test is `ForgottenShapesTest`.
