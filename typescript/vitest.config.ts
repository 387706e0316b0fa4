import { fileURLToPath } from "node:url";
import { defineConfig } from "vitest/config";

const built = (file: string) => fileURLToPath(new URL(`dist/${file}`, import.meta.url));

export default defineConfig({
  test: {
    alias: {
      "tenure-objects/testing": built("testing/index.js"),
      "tenure-objects": built("index.js"),
    },
    // The system tests run these on a machine that is busy.
    testTimeout: 120_000,
  },
});
