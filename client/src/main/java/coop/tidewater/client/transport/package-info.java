/** Internal: connections to nodes, and the attempts of one request. Start at {@link Attempts}. */
package coop.tidewater.client.transport;
