/** Internal: what an answer must show before it is believed. Start at {@link Checks}. */
package coop.tidewater.client.verify;
