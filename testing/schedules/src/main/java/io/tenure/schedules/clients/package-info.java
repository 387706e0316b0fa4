/** An application and its clients, for the schedules that have edges and hosts. */
package io.tenure.schedules.clients;
