# A deploy refused a new effect for another effect's step

- **Found by** a tester, with `checks/defects/fixes/deploy-refuses-a-new-effect-for-another-effects-step.js`.
- **How it showed:** Two effects had a step of the same name in helper functions, and the second was taken for a change of the first. No release had this.
- **Cause:** A step outside its effect's declaration was recorded by its own name alone.
- **Fix:** The build follows the names that an effect's code uses, and records a step for each effect that reaches it.
- **Left:** Steps that no effect is seen to reach, as behind an interface, still share their names.
- **Test:** `build.test.ts`.
