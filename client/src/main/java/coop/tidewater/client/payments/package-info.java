/** Internal: what the library checks before it pays, and the encryption of references. */
package coop.tidewater.client.payments;
