# A restore passed some forgotten shapes

- **Found by** a tester, in three forms.
- **How it showed:** `restore --object` exited with 0, and the object could then not be read, or read as new. Its field had a computed name in Java, or had been renamed, or the command was given a jurisdiction's own place.
- **Cause:** Java records a computed name as one sample object gave it, which matched no stored row. The comparison left out renames. And that place has no record of shapes, which passed for no objection.
- **Fix:** In Java, a field whose name is neither declared nor recorded may be any computed one. A value in a field that a deploy would take for renamed is refused. Without a record, the command says that it compares nothing, and how to give it one.
- **Cost:** More restores need `--forget-shapes`.
- **What is left:** From a jurisdiction's place by itself the restore still goes on, after that line. By reading, a field that has a computed name and is renamed still passes.
- **Test:** `PastShapesTest`, and the scripts `restore-passes-*.js` and `restore-from-*.js` in `checks/defects/third-fixes`.
