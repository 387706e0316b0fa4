# A restart refused the same jar if a setting named a field

- **Found by** a tester, with `checks/defects/fixes/restart-refuses-the-same-jar-if-a-fields-name-is-computed.js`.
- **How it showed:** After `SEASON` had changed, hosts whose jar had `cell("points-" + config("SEASON"))` served nothing. No release had this.
- **Cause:** The new check for renames saw one field gone and another new.
- **Fix:** The survey notes the types that read a setting or the time before they declare a field, and a host's start does not check those for renames.
- **Cost:** A true rename in such a type passes a start with `--app`, as in 0.4.0. A deploy still refuses it, and so needs `--forget` if it comes together with a new computed name.
- **Test:** `JavaPlacesTest` and `RecordedShapesTest`.
