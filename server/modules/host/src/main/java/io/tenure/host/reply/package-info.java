/** Turns outcomes and refusals into the replies and payloads that edges get. It has no state. */
package io.tenure.host.reply;
