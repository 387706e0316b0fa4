/**
 * Makes copies of the few classes, in the JDK, the libraries and the server, that must call the
 * simulation or be watched by it. {@link io.tenure.schedules.patch.Patches} lists every change.
 */
package io.tenure.schedules.patch;
