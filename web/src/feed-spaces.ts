/** What a feed of some spaces must bring. Each action's receipt names the one before it in its space, and the space's record the last. */
import { bytesToNumberBE } from "@noble/curves/utils.js";
import type { Client } from "./client.ts";
import type { Trying } from "./failover.ts";
import { pollOfTerm } from "./polls.ts";
import { queries } from "./queries.ts";
import type { AnyEntry } from "./receipts.ts";
import { prove } from "./unproved.ts";
import { MAX_VARINT } from "./wire.ts";

/** The space that the entry created or changed, if any. Before version 4 an erasure does not say. */
export function spaceOf(entry: AnyEntry): bigint | undefined {
  const { verdict, created } = entry.receipt.inclusion.outcome;
  if (!("action" in entry)) return undefined;
  const { operation } = entry.action;
  // It opens a poll without being done.
  if (operation.kind === "adoptBylaws") return pollOfTerm(created)?.space;
  if (verdict !== "done") return undefined;
  if (["createSpace", "createClosedSpace", "erase"].includes(operation.kind)) return created;
  return "space" in operation ? operation.space : undefined;
}

/** For one connection. */
export class FeedSpaces {
  /** By space, the position of the newest action that has come. */
  readonly #reached = new Map<bigint, bigint>();
  readonly #ends = new Map<bigint, { readonly newestAction: bigint; readonly asOf: bigint }>();
  #newest = 0n;

  constructor(
    private readonly client: Client,
    private readonly spaces: readonly bigint[],
    private readonly trying: Trying,
  ) {}

  /** Takes the next entry that the node gives. It throws if its link shows that one is missing since `after`. */
  take(entry: AnyEntry, after: bigint): void {
    const { position, outcome } = entry.receipt.inclusion;
    const space = spaceOf(entry);
    this.#newest = position;
    if (space === undefined || !this.spaces.includes(space)) return;
    // The link is written where a row of a pay run has its salt. An action of an earlier version has none, and nor has any before it.
    const previous = outcome.salt ? bytesToNumberBE(outcome.salt) & MAX_VARINT : 0n;
    prove(previous <= this.#reachedIn(space, after), "position", "the feed leaves out an entry");
    this.#reached.set(space, position);
  }

  /** How far towards `wanted` the feed may skip, given what it has taken. It throws if the node has gone past an action without it. */
  async skip(after: bigint, wanted: bigint): Promise<bigint> {
    const behind = this.spaces.filter((space) => this.#reachedIn(space, after) < wanted);
    const stale = behind.filter((space) => (this.#ends.get(space)?.asOf ?? -1n) < wanted);
    const readings = stale.length > 0 ? await this.client.readNewest(stale.map(queries.space), this.trying) : [];
    for (const [index, { value, position }] of readings.entries()) {
      this.#ends.set(stale[index] as bigint, { newestAction: value?.newestAction ?? 0n, asOf: position });
    }
    let clear = wanted;
    for (const space of behind) {
      const reached = this.#reachedIn(space, after);
      const { newestAction = 0n, asOf = 0n } = this.#ends.get(space) ?? {};
      prove(newestAction <= reached || newestAction > this.#newest, "position", "the feed leaves out an entry");
      const own = newestAction <= reached && asOf > reached ? asOf : reached;
      if (own < clear) clear = own;
    }
    return clear;
  }

  #reachedIn(space: bigint, after: bigint): bigint {
    const reached = this.#reached.get(space) ?? after;
    return reached > after ? reached : after;
  }
}
