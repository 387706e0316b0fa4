/**
 * One-way messages between objects, and effects on the outside world. Both wait in their object's
 * outbox, which is part of its state. Only the host's loop may touch this, except where a class
 * says otherwise. The protocol for messages is modelled in {@code testing/models/messages.pml}.
 */
package io.tenure.host.outbox;
