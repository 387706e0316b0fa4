/**
 * The commands for an application's author. Those that reach a cluster do so through the Java
 * client.
 */
package io.tenure.tools;
