/** Signing, and checking the signatures of the actions in events. Start at {@link SignaturePool}. */
package coop.tidewater.node.signatures;
