/** The threads around the replica: {@link ReplicaLoop} gives it its inputs, and {@link RealEffects} carries out its effects. */
package coop.tidewater.node.runtime;
