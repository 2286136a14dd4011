/** Internal: the sources from which a feed gets its entries. Start at {@link FeedSource}. */
package coop.tidewater.client.feed;
