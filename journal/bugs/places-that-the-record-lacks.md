# The record of shapes lacks places that code writes

- **Found by** a tester.
- **How it shows:** A deploy accepts a change that is then misread: `message-from-the-other-language-is-misread-after-a-deploy`, `type-that-parses-its-name-escapes-the-deploys-check`, `deploy-overlooks-the-attachments-of-raw-sockets`.
- **Cause:** Each jar or project marked only the methods to which it sends itself, and a computed name in Java marked none. A constructor that threw hid its later fields without a word. Attachments were no place.
- **Fix:** `SentNames` marks a method if any part of the application may send to it. The survey tries several names, and then falls back on the class's own fields. The TypeScript build records the types as which a class reads attachments.
- **Cost:** Code that computes a method's name, or a bundle of 0.4.0 beside other code, has all methods count as messages.
- **Test:** `JavaPlacesTest`, `ChangedShapesTest`.

## Still open

Java's attachments are not recorded. Their reader refuses a renamed member, but can misread one that is retyped.
