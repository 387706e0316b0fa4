/**
 * Converts between JSON and Java values: arguments, results and stored state. It runs on the thread
 * of the turn that needs it.
 */
package io.tenure.runtime.binding;
