/** An account's statement, and the feed of all actions (PROTOCOL.md, section 9). Every entry is verified. */
import type { Client } from "./client.ts";
import { pause, type Trying } from "./failover.ts";
import type { NodeLink } from "./node.ts";
import { queries } from "./queries.ts";
import { type AnyEntry, entryOf, movementsOf, Receipt } from "./receipts.ts";
import { Setback } from "./setback.ts";
import { prove } from "./unproved.ts";
import { decode, fromHex } from "./wire.ts";

/** A feed that is quiet for this long moves to another node, in case this one is keeping actions back. */
const QUIET_FEED_MILLIS = 20_000;
const PAUSE_BETWEEN_FEEDS_MILLIS = 250;

interface EntryJson {
  readonly action: string;
  readonly proof: string;
}

export interface StatementPage {
  /** Newest first. Each is proved; that none is left out is only the node's word. */
  readonly entries: readonly AnyEntry[];
  /** The positions above this one have been searched. Ask through it for the next page. */
  readonly rest: bigint;
}

/** The actions that an account signed, or that paid it, at positions above `after` and up to `through`. */
export function statement(
  client: Client,
  account: bigint,
  after: bigint,
  through: bigint,
  trying: Trying = {},
): Promise<StatementPage> {
  const path = `/v1/accounts/${account}/statement?after=${after}&through=${through}`;
  return client.nodes.run(async (link, attempt) => {
    const page = await link.json<{ entries: EntryJson[]; rest: number }>(path, attempt);
    const rest = BigInt(page.rest);
    prove(after <= rest && (rest < through || after === through), "position", "the statement gets no further");
    const entries: AnyEntry[] = [];
    for (const json of page.entries) {
      const entry = await verified(client, json, link, attempt.signal);
      const ceiling = entries.at(-1)?.receipt.inclusion.position ?? through + 1n;
      const { position } = entry.receipt.inclusion;
      prove(rest < position && position < ceiling, "position", "the statement repeats itself or is out of order");
      prove(concerns(entry, account), "action", "the statement holds somebody else's action");
      entries.push(entry);
      await pause(0);
    }
    return { entries, rest };
  }, trying);
}

/** A payer sees its batches, which hold their payments. A payee sees only the payment. */
function concerns(entry: AnyEntry, account: bigint): boolean {
  if ("action" in entry && entry.action.signer === account) return true;
  if ("action" in entry && entry.action.operation.kind === "payBatch") return false;
  return movementsOf(entry).some(
    ({ payer, recipient }) => [payer, recipient].includes(account) && !("payment" in entry && payer === account),
  );
}

/** Every action, payment and ruling after a position, in order, each exactly once, through any number of failing nodes, until stopped. */
export async function* feed(
  client: Client,
  after: bigint,
  { signal, onSetback }: Omit<Trying, "patienceMillis"> = {},
): AsyncGenerator<AnyEntry> {
  while (!signal?.aborted) {
    const link = client.nodes.current;
    const hangUp = new AbortController();
    const stop = () => hangUp.abort();
    let quiet = setTimeout(stop, QUIET_FEED_MILLIS);
    signal?.addEventListener("abort", stop);
    try {
      for await (const data of link.events(`/v1/feed?after=${after}`, hangUp.signal)) {
        const entry = await verified(client, JSON.parse(data), link, hangUp.signal);
        prove(entry.receipt.inclusion.position === after + 1n, "position", "the feed skips or repeats an action");
        after++;
        clearTimeout(quiet);
        yield entry;
        quiet = setTimeout(stop, QUIET_FEED_MILLIS);
      }
    } catch (error) {
      if (!hangUp.signal.aborted) onSetback?.(Setback.of(link.address, error));
    } finally {
      clearTimeout(quiet);
      signal?.removeEventListener("abort", stop);
      stop();
    }
    client.nodes.turnFrom(link);
    await pause(PAUSE_BETWEEN_FEEDS_MILLIS);
  }
}

async function verified(client: Client, json: EntryJson, link: NodeLink, signal: AbortSignal): Promise<AnyEntry> {
  const entry = entryOf(fromHex(json.action), decode(Receipt, fromHex(json.proof)));
  if (entry.receipt.block.header.epoch >= client.verifier.knownRosters) {
    // Any read brings the rosters along.
    await link.ask([{ kind: "read", question: queries.account(0n).question, minPosition: 0n }], {
      signal,
      isRepeat: false,
      onTaken() {},
    });
  }
  client.accept(entry);
  return entry;
}
