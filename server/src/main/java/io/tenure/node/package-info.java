/**
 * The command line, and the wiring that gives each role its threads, its sockets and its folder.
 * Nothing depends on this package.
 */
package io.tenure.node;
