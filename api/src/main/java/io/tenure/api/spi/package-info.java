/** Where the API meets the host that runs it. An object's author needs nothing from here. */
package io.tenure.api.spi;
