# A shutdown hook could not read a library's file

Found by the tester of the fix to stops.

## How it showed

An application's shutdown hook failed to read a resource of a library in `META-INF/lib`.

## Cause

Tenure's own hook deleted the unpacked libraries at the same time.

## Fix

That hook only marks the files, and the JVM deletes them after all hooks have ended.

## Cost

If a hook outlasts its 1.5 s, the folder stays until the next node starts.

## Tests

`ShutdownTest`, and the script of this name.
