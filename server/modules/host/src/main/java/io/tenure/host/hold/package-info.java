/** Holds back code that was running when a host ended, so that it does not end the next one. */
package io.tenure.host.hold;
