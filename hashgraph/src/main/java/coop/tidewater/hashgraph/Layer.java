package coop.tidewater.hashgraph;

import java.util.BitSet;

/**
 * Some slots of one round. An event's hundreds of parents are two or three of these, on the wire as in the graph.
 *
 * @param creators must not be changed
 */
public record Layer(long round, BitSet creators) {}
