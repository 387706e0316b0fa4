/**
 * The arguments and results that are not plain JSON. Edges and the runtime both know their form.
 */
package io.tenure.payload;
