# The second tutorial met the first one's state

- **Found by** the tester who followed the documents as a new user.
- **How it showed:** After the Java tutorial, the TypeScript one's first call failed with "needs a migration". Where the types fit, nothing said that two projects shared their state.
- **Cause:** `dev` named its folder by the last part of the application's path alone.
- **Fix:** The folder records that path, and another application of the same name gets a folder with a hash. Giving every folder a hash would have orphaned those that exist.
- **Cost:** A project that is moved starts afresh, unless `--data` names its old folder. A folder of 0.3.0 goes to the first application that uses it.
- **Test:** `DevFolderTest.twoApplicationsHaveOneName_eachKeepsAFolderOfItsOwn`
