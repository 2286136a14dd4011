/** From the files on disk to a running node, and what may hold a start back. Start at {@link Recovery}. */
package coop.tidewater.node.startup;
