/**
 * The cached part of each object's state, its loading, and the host's memory budget. Only the
 * host's loop, or a turn that it has started, may touch it.
 */
package io.tenure.host.state;
