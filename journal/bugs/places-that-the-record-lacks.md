# The record of shapes lacks places that code writes

- **Found by** a tester.
- **How it shows:** A deploy accepts a change that is then misread: `message-from-the-other-language-is-misread-after-a-deploy`, `type-that-parses-its-name-escapes-the-deploys-check`, `deploy-overlooks-the-attachments-of-raw-sockets`.
- **Cause:** Each jar or project marked only the methods to which it sends itself, and a computed name in Java marked none. A constructor that threw hid its later fields without a word. Attachments were no place, and nor were the results of TypeScript's steps.
- **Fix:** `SentNames` marks a method if any part of the application may send to it. The survey tries several names, and then falls back on the class's own fields. Both languages record the types as which a class reads attachments, and the TypeScript build records each step's result.
- **Cost:** Code that computes a method's name, or a bundle of 0.4.0 beside other code, has all methods count as messages.
- **Test:** `JavaPlacesTest`, `ChangedShapesTest`, `build.test.ts`.

## Still open

Java's attachments are found only where `attachmentOf` is given a class literal. A TypeScript bundle of 0.4.0 has recorded neither attachments nor steps, so the deploy that replaces it cannot compare those.
