/** The commands for an application's author. They reach a cluster only through the Java client. */
package io.tenure.tools;
