/**
 * The decisions behind a detour: which nodes to try as relays, and how often to try. These classes
 * do no I/O, are told the time, and belong to the links' thread.
 */
package io.tenure.net.detour;
