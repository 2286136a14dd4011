/** Following what is ordered, as it happens or from any position (PROTOCOL.md, section 9). Every entry is verified. */

import { CertifiedHeader, Header } from "./blocks.ts";
import { type Client, MAX_AGE_MILLIS } from "./client.ts";
import { hash, Path } from "./crypto.ts";
import { pause, type Trying } from "./failover.ts";
import { FeedLines } from "./feed-lines.ts";
import { FeedSpaces, spaceOf } from "./feed-spaces.ts";
import type { NodeLink } from "./node.ts";
import { Outcome } from "./outcome.ts";
import { queries } from "./queries.ts";
import { type AnyEntry, entryOf, isRestart, movementsOf } from "./receipts.ts";
import { Seen } from "./seen.ts";
import { Setback } from "./setback.ts";
import { prove } from "./unproved.ts";
import { decode, equal, fromHex, list, record, varint, whole } from "./wire.ts";

/**
 * A feed that brings nothing recent for this long moves to another node, in case this one is keeping actions back. That doubles each time
 * that all nodes have been left in the middle of old blocks for nothing, since the link may be what is slow.
 */
const QUIET_FEED_MILLIS = 20_000;
const MOST_DOUBLINGS = 10;
/** So many old blocks, or entries that wait for a space's next action, show that the node is not quiet. No network makes blocks so fast. */
const MANY = 1_000;
const PAUSE_BETWEEN_FEEDS_MILLIS = 250;
/** A node takes a request line of 4,096 bytes. */
const MAX_FILTER_CHARACTERS = 3_900;

/** An entry's path, without the hashes at its end that the entry before had too. */
export const ShortPath = record({ outcome: Outcome, own: Path, shared: varint });

/** A position, and the restarts of the history that it is in. Java's `FeedCursor` has the same bytes. */
const Cursor = record({ position: varint, restarts: list(Header) });

/** Where a later feed can go on after that entry, even if a rescue gives it up meanwhile. Store it with what you make of the entry. */
export function cursorAfter({ verifier }: Client, { receipt }: AnyEntry): Uint8Array {
  const { header } = receipt.block;
  const earlier = verifier.restartsFrom(0n).filter(({ epoch }) => epoch < header.epoch);
  return Cursor.encode({ position: receipt.inclusion.position, restarts: [...earlier, header].filter(isRestart) });
}

export interface Following extends Omit<Trying, "patienceMillis"> {
  /** With either of these, only what is about one of them. None can be left out, but of a space before version 4. */
  readonly accounts?: readonly bigint[];
  readonly spaces?: readonly bigint[];
}

/**
 * The actions, payments and rulings after a position, in order, each once, through any number of failing nodes, until stopped.
 * If a rescue gives up entries that it has brought, it goes back: an entry then replaces all from its own position on.
 * It starts after a cursor, or after a position in the history that the client has last seen.
 */
export async function* feed(
  client: Client,
  start: bigint | Uint8Array,
  following: Following = {},
): AsyncGenerator<AnyEntry> {
  const { signal, onSetback } = following;
  const accounts = (following.accounts ?? []).map((each) => whole(each, "an account"));
  const spaces = (following.spaces ?? []).map((each) => whole(each, "a space"));
  const cursor = start instanceof Uint8Array ? decode(Cursor, start) : undefined;
  let after = cursor?.position ?? whole(start as bigint, "a position");
  const filter = [...accounts.map((each) => `&account=${each}`), ...spaces.map((each) => `&space=${each}`)].join("");
  if (filter.length > MAX_FILTER_CHARACTERS) {
    throw new RangeError("a feed can follow only about 200 accounts and spaces; use several, or one without a filter");
  }
  const { marks } = decode(Seen, client.bookmark());
  const restartsAtStart = () =>
    client.verifier.restartsFrom(0n).filter(({ epoch }) => marks.every(({ branch }) => epoch < branch.number));
  // Those of the history that `after` is in, once a node has told of its epochs.
  let restarts: readonly Header[] | undefined = cursor?.restarts;
  let wasFruitless = false;
  let slowTurns = 0;
  const lines = new FeedLines(client, accounts, following);
  while (!signal?.aborted) {
    const link = client.nodes.current;
    const hangUp = new AbortController();
    const stop = () => hangUp.abort();
    let isAtFault = false;
    const events = new Events(client, link, hangUp.signal);
    const links = new FeedSpaces(client, spaces, following);

    const began = after;
    const patience =
      QUIET_FEED_MILLIS * 2 ** Math.min(Math.floor(slowTurns / client.nodes.links.length), MOST_DOUBLINGS);
    let quiet = setTimeout(stop, patience);
    const renew = () => {
      clearTimeout(quiet);
      quiet = setTimeout(stop, patience);
    };
    signal?.addEventListener("abort", stop);
    try {
      // A cursor's restarts can be held only against a client that knows its own.
      if (restarts && client.verifier.knownRosters === 0) await events.learnEpochs();
      else if (
        wasFruitless &&
        (await events.learnEpochs().then(
          () => true,
          () => false,
        ))
      )
        restarts ??= restartsAtStart();
      wasFruitless = true;
      if (restarts) [after, restarts] = [keptOf(after, restarts, client), client.verifier.restartsFrom(0n)];
      // Those that wait for a later action of some space to show that it had none before them. The next is at `first`.
      let [held, first]: [AnyEntry[], number] = [[], 0];
      reading: for await (const next of events.entries(`/v1/feed?after=${after}${filter}`)) {
        restarts ??= restartsAtStart();
        if (keptOf(after, restarts, client) < after) break;
        if (events.hasPassedManyBlocks()) renew();
        if (!next) continue;
        const [last, own] = [held.at(-1)?.receipt.inclusion.position ?? after, next.receipt.inclusion.position];
        prove(filter ? own > last : own === last + 1n, "position", "the feed skips or repeats an action");
        prove(!filter || isAbout(next, accounts, spaces), "action", "the feed holds what was not asked for");
        links.take(next, after);
        if (held.push(next) % MANY === 0) renew();
        for (let entry = held[first]; entry; entry = held[++first]) {
          const { position } = entry.receipt.inclusion;
          if ((await links.skip(after, position - 1n)) < position - 1n) continue reading;
          const passed = await lines.skip(after, position - 1n);
          if (passed === undefined || keptOf(after, restarts, client) < after || client.isGivenUp(entry.receipt.block))
            break reading;
          prove(passed === position - 1n, "position", "the feed leaves out an entry");
          after = position;
          restarts = client.verifier.restartsFrom(0n);
          wasFruitless = false;
          const isRecent = !isOld(entry.receipt.block.header);
          if (isRecent) clearTimeout(quiet);
          yield entry;
          if (isRecent) renew();
        }
        [held, first] = [[], 0];
      }
    } catch (error) {
      isAtFault = !hangUp.signal.aborted;
      if (isAtFault) onSetback?.(Setback.of(link.address, error));
    } finally {
      clearTimeout(quiet);
      signal?.removeEventListener("abort", stop);
      stop();
    }
    // What was held back has not been given, so a new count of the spaces' actions begins where the feed stands.
    const fresh = new FeedSpaces(client, spaces, following);
    const resumed = async () => lines.skip(after, await fresh.skip(after, events.passed(after)));
    if (filter && !isAtFault) after = (await resumed().catch(() => undefined)) ?? after;
    slowTurns = after !== began ? 0 : slowTurns + Number(!isAtFault && events.isInThePast);
    client.nodes.turnFrom(link);
    await pause(PAUSE_BETWEEN_FEEDS_MILLIS);
  }
}

const isOld = ({ time }: Header) => Date.now() - Number(time) >= MAX_AGE_MILLIS;

/** What is left of a position that was reached when those were all the restarts. */
function keptOf(position: bigint, earlier: readonly Header[], { verifier }: Client): bigint {
  const now = verifier.restartsFrom(0n);
  const notIn = (others: readonly Header[]) => (restart: Header) =>
    !others.some((other) => equal(other.previous, restart.previous) && equal(other.eventsHash, restart.eventsHash));
  return [...now.filter(notIn(earlier)), ...earlier.filter(notIn(now))].reduce(
    (kept, restart) => (restart.position > kept ? kept : restart.position - 1n),
    position,
  );
}

/** Whether a node's feed for those accounts and spaces may have the entry. */
export function isAbout(entry: AnyEntry, accounts: readonly bigint[], spaces: readonly bigint[]): boolean {
  const parties = movementsOf(entry).flatMap(({ payer, recipient }) => [payer, recipient]);
  if (accounts.some((account) => parties.includes(account))) return true;
  if (!("action" in entry)) return false;
  const { signer, operation } = entry.action;
  const hasBounced = operation.kind === "collect" && entry.receipt.inclusion.outcome.verdict === "payer short";
  if (hasBounced && accounts.includes(operation.payer)) return true;
  const space = spaceOf(entry);
  // Before version 4 an erasure names only its post, so which space that is in is the node's word.
  const isOfASpace = space === undefined ? operation.kind === "erase" && spaces.length > 0 : spaces.includes(space);
  return accounts.includes(signer) || isOfASpace;
}

/** One connection's events: blocks, each followed by some of its entries. */
class Events {
  #block: CertifiedHeader | undefined;
  #countedFrom: bigint | undefined;

  constructor(
    private readonly client: Client,
    private readonly link: NodeLink,
    private readonly signal: AbortSignal,
  ) {}

  /** The start of a block comes as nothing. */
  async *entries(url: string): AsyncGenerator<AnyEntry | undefined> {
    let path: readonly Uint8Array[] = [];
    for await (const data of this.link.events(url, this.signal)) {
      const json = JSON.parse(data);
      if (json.proof) {
        await this.#begin(decode(CertifiedHeader, fromHex(json.proof)));
        yield undefined;
        continue;
      }
      prove(this.#block, "reply", "an entry comes before any block");
      const { outcome, own, shared } = decode(ShortPath, fromHex(json.path));
      path = [...own, ...path.slice(path.length - Number(shared))];
      const transaction = fromHex(json.action);
      const inclusion = { actionId: hash(transaction), position: BigInt(json.position), outcome, path };
      const entry = entryOf(transaction, { inclusion, block: this.#block });
      this.client.accept(entry);
      yield entry;
    }
  }

  get isInThePast(): boolean {
    return this.#block !== undefined && isOld(this.#block.header);
  }

  /** Old ones, since it last said so. */
  hasPassedManyBlocks(): boolean {
    if (!this.#block || !this.isInThePast) return false;
    const { height } = this.#block.header;
    this.#countedFrom ??= height;
    if (height < this.#countedFrom + BigInt(MANY)) return false;
    this.client.verifier.checkHeader(this.#block);
    this.#countedFrom = height;
    return true;
  }

  /** Where a filtered feed may resume, so that the next node need not search again what this one has. */
  passed(after: bigint): bigint {
    try {
      if (!this.#block) return after;
      this.client.verifier.checkHeader(this.#block);
      const before = this.#block.header.position - this.#block.header.actionCount;
      return before > after ? before : after;
    } catch {
      return after;
    }
  }

  async #begin(block: CertifiedHeader): Promise<void> {
    this.#block = block;
    if (block.header.epoch >= this.client.verifier.knownRosters) await this.learnEpochs();
    await this.link.settle(block.header, this.signal);
  }

  /** Any read brings them along. */
  async learnEpochs(): Promise<void> {
    const attempt = { signal: this.signal, isRepeat: false, onTaken() {} };
    await this.link.ask([{ kind: "read", question: queries.governance().question, minPosition: 0n }], attempt);
  }
}
