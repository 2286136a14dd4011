/** What a node measures of itself and its peers. Start at {@link Metrics}. */
package coop.tidewater.node.metrics;
