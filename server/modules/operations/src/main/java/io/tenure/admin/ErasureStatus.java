package io.tenure.admin;

import java.util.List;

/**
 * How far a round of erasures has got.
 *
 * @param waitingFor what the cluster is still doing, as a sentence; or null once it has done all
 *     that it can
 * @param unreached the places that may still have the objects' data, each as a sentence
 * @param blocked what it waits for has met an obstacle, which is among the unreached
 */
public record ErasureStatus(String waitingFor, List<String> unreached, boolean blocked) {}
