/** Objects in TypeScript, on real processes. */
package io.tenure.system.typescript;
