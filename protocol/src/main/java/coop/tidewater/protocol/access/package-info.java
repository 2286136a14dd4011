/**
 * Who may act for an account (docs/ACCESS.md). {@link Access} holds its keys, its {@link Board} of guardians or officers, their
 * votes on {@link Motion}s, and its {@link Mandate}s.
 */
package coop.tidewater.protocol.access;
