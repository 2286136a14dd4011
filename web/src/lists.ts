/** A whole list, proved complete. */

import type { Client } from "./client.ts";
import type { Trying } from "./failover.ts";
import { queries, type Reading } from "./queries.ts";
import type { Range, Sort } from "./tree.ts";

/** A long one is fetched in parts, each from a later block. So it has all that was there throughout. */
export const entriesOf = <V>(client: Client, sort: Sort<bigint, V>, owner: bigint, trying: Trying = {}) =>
  entriesFrom(client, sort, owner, 0n, trying);

export async function* entriesFrom<K, V>(
  client: Client,
  sort: Sort<K, V>,
  owner: bigint,
  first: K,
  trying: Trying,
): AsyncGenerator<{ readonly key: K; readonly value: V }> {
  for (let next: K | undefined = first; next !== undefined; ) {
    const [part]: Reading<Range<K, V> | undefined>[] = await client.readAll(
      [queries.entries(sort, owner, next)],
      trying,
    );
    yield* part?.value?.entries ?? [];
    next = part?.value?.next;
  }
}
