# A deploy compared constructors wrongly

- **Found by** a tester of [the first comparison](overridden-initializer-is-believed.md).
- **How it showed:** A deploy accepted an added member that a constructor overrides in a lambda, in another class's helper, or from a parameter that is named after a member. Older values then got the initializer's value, or could not be read. It refused a member that every constructor gives the same constant, if one of them had just called a setter.
- **Cause:** It compared all instructions since the last assignment of any field, followed only the class's own methods, and passed over constructors whose parameters are all members.
- **Fix:** `Statements` finds where each statement ends, and which ones can be skipped. `Assignments` replaces each variable and field by the code that it was made from, and compares what the member is made from in the end. It follows lambdas, and other classes' methods that take an instance. A statement such as `tags.add(tag)` counts as a change of that field.
- **Cost:** More members need `@WhenAbsent` or a migration at the next deploy.
- **What is left:** It does not follow the methods of an anonymous or inner class, reflection, or a change of a list through another variable.
- **Test:** `JavaPlacesTest`, and the two scripts `deploy-*.js` in `checks/defects/third-fixes`.
