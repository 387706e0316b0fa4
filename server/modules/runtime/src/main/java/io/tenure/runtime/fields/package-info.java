/**
 * The cells, maps and logs that an object declares, laid out as keys and values. Only the thread
 * that runs the object's turn may touch them.
 */
package io.tenure.runtime.fields;
