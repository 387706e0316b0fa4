/**
 * Converts between JSON and Java values: arguments, results and events. It runs on the thread of
 * the turn that needs it.
 */
package io.tenure.runtime.binding;
