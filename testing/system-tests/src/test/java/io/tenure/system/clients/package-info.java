/** The clients, against a real cluster whose nodes die and freeze. */
package io.tenure.system.clients;
