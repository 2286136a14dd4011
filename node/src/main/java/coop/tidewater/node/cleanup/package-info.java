/** Deletes what must not stay on the disk: erased texts, retired keys and pruned history. */
package coop.tidewater.node.cleanup;
