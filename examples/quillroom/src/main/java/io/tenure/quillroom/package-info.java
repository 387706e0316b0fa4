/** The objects of Quillroom, a collaborative app: ordinary user code on the public API. */
package io.tenure.quillroom;
