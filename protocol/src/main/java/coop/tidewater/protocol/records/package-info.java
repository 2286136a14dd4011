/** What a co-op's own programs keep in a space: each {@link coop.tidewater.protocol.records.SpaceRecord} lies under a key, and a {@code RecordWrite} changes it. */
package coop.tidewater.protocol.records;
