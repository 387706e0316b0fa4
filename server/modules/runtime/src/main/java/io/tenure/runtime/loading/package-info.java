/**
 * Finds object types and their methods in the user's jars. It runs at start-up, or when classes are
 * reloaded.
 */
package io.tenure.runtime.loading;
