import { Action } from "./actions.ts";
import { BlockTime } from "./block-time.ts";
import type { Anchor, CertifiedHeader, Header } from "./blocks.ts";
import { hash, type Signer } from "./crypto.ts";
import { discover, type Found } from "./discovery.ts";
import { Gatherer } from "./exchange.ts";
import { Nodes, type Try, type Trying } from "./failover.ts";
import { type Claim, NodeLink, nodeAddress } from "./node.ts";
import { LEAST_PATIENCE_MILLIS } from "./policy.ts";
import { type Query, queries, type Reading, type StateProof } from "./queries.ts";
import { type AnyEntry, Payment, type PaymentEntry, type Receipt } from "./receipts.ts";
import { hidesARescue, joined, positionOf, Seen, toldOf, withVersion1 } from "./seen.ts";
import { ActionClosed, NoAnswer, OutcomeUnknown, Outdated, SecondBest, Setback } from "./setback.ts";
import type { Unit } from "./unit.ts";
import { prove } from "./unproved.ts";
import { Verifier } from "./verifier.ts";
import { ReadingKeys } from "./visit.ts";
import { decode, whole } from "./wire.ts";

/** A network makes a block every few seconds even when idle. The rest is room for clocks that are a little off. */
export const MAX_AGE_MILLIS = 30_000;
/** How long a current answer is sought once there is an old one. A wrong clock makes every answer seem old. */
const SEARCH_FOR_CURRENT_MILLIS = 3_000;
const BATCH_PATIENCE_MILLIS = 10_000;
const LOOK_MILLIS = 2_000;

const isOfCard = (question: Query<unknown>["question"]) => question.kind === "card" || question.kind === "access";

export interface Asking extends Trying {
  /** Only a block of a later time will do. */
  readonly after?: bigint;
}

export interface ClientOptions {
  /** The network id in hexadecimal: the only thing that is trusted. */
  readonly network: string;
  /** Each as a URL or `host:port`, the nearest first. */
  readonly nodes: readonly string[];
  /** A position that no read may go below. From an earlier run, `resume` does better: it gets over a rescue. */
  readonly position?: bigint;
  /** No node's silence is acted on sooner. */
  readonly leastPatienceMillis?: number;
}

/** Submits and reads through any node that answers, and returns only what it has verified (PROTOCOL.md, section 8). */
export class Client {
  readonly verifier: Verifier;
  readonly nodes: Nodes;
  readonly time = new BlockTime((turn) => this.#lookAtTheTime(turn));
  readonly #keys = new ReadingKeys();
  readonly #gatherer = new Gatherer();
  #seen: Seen;
  /** After a search for a current answer has failed. If this clock is ahead, another would only cost each read three seconds. */
  #clockDoubtedUntil = 0;

  constructor({ network, nodes, position = 0n, leastPatienceMillis = LEAST_PATIENCE_MILLIS }: ClientOptions) {
    this.verifier = Verifier.of(network);
    const links = [...new Set(nodes.map(nodeAddress))].map((each) => this.#linkTo(each));
    this.nodes = new Nodes(links, leastPatienceMillis);
    this.#seen = toldOf(whole(position, "a position"));
  }

  /** A private network shows an account only to those who may read it. A `Member` does this by itself. A seat's key, or one that operators trust, names any account. */
  readAs(account: bigint, key: Signer): this {
    this.#keys.add({ account: whole(account, "an account"), key });
    return this;
  }

  /** Those that it reads as that account with. */
  keysOf(account: bigint): Signer[] {
    return this.#keys.for(account).flatMap((each) => (each.account === account ? each.key : []));
  }

  /** Whether a node has asked who is reading. Set it at the next start, and the first read saves a round trip. */
  get isPrivate(): boolean {
    return this.#keys.isPrivate || this.nodes.links.some(({ visit }) => visit.wasAsked);
  }

  set isPrivate(isPrivate: boolean) {
    this.#keys.isPrivate = isPrivate;
  }

  /** The highest position of any receipt or read so far that no rescue has given up. No later read reflects a lower one. */
  get position(): bigint {
    return positionOf(this.#seen, this.verifier);
  }

  /** For `resume`: that position, and the last rescue before it. Keep it beside `verifier.learnt()`. */
  bookmark(): Uint8Array {
    return Seen.encode(this.#seen);
  }

  /** Adds what a bookmark knows to what this client does. Call `verifier.recall` first, if at all. */
  resume(bookmark: Uint8Array): void {
    const kept = decode(Seen, bookmark);
    for (const { branch, time } of kept.marks) if (this.verifier.contains(branch)) this.verifier.hasRunUntil(time);
    this.#seen = joined(this.#seen, kept, this.verifier);
  }

  /** In place of `resume`, for a position that a release of version 1 has kept. Any rescue since then takes it back. */
  haveSeenInVersion1(position: bigint): void {
    this.#seen = withVersion1(this.#seen, whole(position, "a position"));
  }

  /** The block with which the newest rescue that this client knows of ended an epoch. */
  lastRestart(): Header | undefined {
    return this.verifier.restartsFrom(0n).at(-1);
  }

  /**
   * Whether a rescue has given up the block of a receipt that was verified once, as of this client's last read. The action is then
   * as if it had never been sent, and has expired. Check that its numbers still stand for the same things, and sign it anew.
   */
  isGivenUp(block: CertifiedHeader): boolean {
    return this.verifier.isGivenUp(block);
  }

  /**
   * Sends the same bytes to node after node until one proves what became of them. A receipt says that the action has a
   * position; its verdict says whether the rules allowed it. A refusal is only a node's word, so it fails
   * in two ways only: with `ActionClosed`, which is proved, or with `OutcomeUnknown`.
   */
  async submit(action: Action, trying: Trying = {}): Promise<Receipt> {
    const bytes = Action.encode(action);
    const ask = async (link: NodeLink, attempt: Try): Promise<Receipt | ActionClosed> => {
      const request = { kind: attempt.isRepeat ? "repeat" : "submit", action: bytes } as const;
      const [claim] = (await link.ask([request], attempt)) as [Claim];
      if (claim.reply.kind === "receipt") return this.#entryOf({ action }, claim).receipt;
      const closed = new ActionClosed(this.#closureOf(action, claim));
      if (closed.how === "expired") return closed;
      // This node may be keeping the receipt back, so others are asked for it.
      throw new SecondBest(link.address, "already-used", closed, claim.anchor.header.height, Infinity);
    };
    const result = await this.nodes.run(ask, trying, "action", action.signer).catch((error) => {
      throw error instanceof NoAnswer ? new OutcomeUnknown(action, error.last) : error;
    });
    if (result instanceof ActionClosed) throw result;
    return result;
  }

  /**
   * Sends up to some hundreds in one exchange, where a browser would have six under way. It gives what `submit` does for each, with an
   * `ActionClosed` in the place of its receipt.
   */
  async submitAll(actions: readonly Action[], trying: Trying = {}): Promise<(Receipt | ActionClosed)[]> {
    if (actions.length === 0) return [];
    const ask = async (link: NodeLink, attempt: Try) => {
      const kind = attempt.isRepeat ? "repeat" : "submit";
      const claims = await link.ask(
        actions.map((action) => ({ kind, action: Action.encode(action) })),
        attempt,
      );
      return claims.map((claim, at) =>
        claim.reply.kind === "receipt" ? this.#entryOf({ action: actions[at] as Action }, claim).receipt : undefined,
      );
    };
    // One refusal fails a whole exchange, so what is left then goes singly.
    const receipts = await this.nodes
      .run(ask, { ...trying, patienceMillis: BATCH_PATIENCE_MILLIS }, "action", actions[0]?.signer)
      .catch((error) => {
        if (!(error instanceof NoAnswer)) throw error;
      });
    const singly = (action: Action) =>
      this.submit(action, trying).catch((error) => {
        if (error instanceof ActionClosed) return error;
        throw error;
      });
    return Promise.all(actions.map((action, at) => receipts?.[at] ?? singly(action)));
  }

  /** The receipt of one row of a pay run, for as long as the nodes keep it. */
  async receiptOf(payment: Payment, trying: Trying = {}): Promise<PaymentEntry> {
    const bytes = Payment.encode(payment);
    const request = (await this.isInVersion1(trying))
      ? ({ kind: "receipt", id: hash(bytes) } as const)
      : ({ kind: "receiptOfRow", payment: bytes } as const);
    return this.nodes.run(async (link, attempt) => {
      const [claim] = await link.ask([request], attempt);
      return this.#entryOf({ payment }, claim as Claim);
    }, trying);
  }

  /** What the network's amounts count. It asks a node only if none has sent the genesis yet. */
  async unit(trying: Trying = {}): Promise<Unit> {
    if (!this.verifier.unit) await this.readNewest([queries.governance()], trying);
    return this.verifier.unit as Unit;
  }

  /** Whether the network has yet to move. Its nodes then know fewer kinds of question. It asks again each time, until it has. */
  async isInVersion1(trying: Trying = {}): Promise<boolean> {
    return !(await this.hasReached(2n, trying));
  }

  /** Whether the network runs that version of the protocol, or a later one. It asks again each time, until it does. */
  async hasReached(version: bigint, trying: Trying = {}): Promise<boolean> {
    const hasReached = () => (this.verifier.version ?? 0n) >= version;
    if (!hasReached()) await this.readNewest([queries.governance()], trying);
    return hasReached();
  }

  /** Fails with `Outdated` if no node proves an answer younger than `MAX_AGE_MILLIS`. */
  async read<T>(query: Query<T>, trying: Trying = {}): Promise<Reading<T>> {
    return (await this.readAll([query], trying))[0] as Reading<T>;
  }

  /** Several reads in one exchange. Each reports its own position. */
  readAll<T>(asked: readonly Query<T>[], trying: Asking = {}): Promise<Reading<T>[]> {
    return this.#readAll(asked, trying);
  }

  async #readAll<T>(asked: readonly Query<T>[], trying: Asking & { isClockDoubted?: boolean }): Promise<Reading<T>[]> {
    const hasNoCards = asked.some(({ question }) => isOfCard(question)) && (await this.isInVersion1(trying));
    // There an account is its own card.
    const questions = asked.map(({ question }) =>
      hasNoCards && isOfCard(question) ? { ...question, kind: "account" as const } : question,
    );
    return this.nodes.run(async (link, attempt) => {
      const seen = this.#seen;
      const minPosition = this.position;
      const ask = (each: typeof questions) =>
        link.ask(
          each.map((question) => ({ kind: "read", question, minPosition })),
          attempt,
        );
      const listed = questions.map((each) => (each.kind === "card" ? { ...each, kind: "listedCard" as const } : each));
      const claims = await ((this.verifier.version ?? 0n) >= 4n
        ? ask(listed)
        : ask(questions).catch((error) => {
            // A node that refuses the old proof of a card knows the new one, though this client has yet to hear of the upgrade.
            if (error instanceof Setback && error.isDenial && questions.every(({ kind }) => kind === "card"))
              return ask(listed);
            throw error;
          }));
      const readings = claims.map(({ reply, anchor }, index) => {
        prove(reply.kind === "value", "reply", "the reply does not answer the question");
        const reading = this.acceptAnswer(asked[index] as Query<T>, reply.proof, anchor, minPosition, link);
        // The answer may have brought the branch of a bookmark, whose position could not be asked for until now.
        if (reading.position < positionOf(seen, this.verifier))
          throw new Setback(link.address, "behind", "it is behind what was seen before");
        return reading;
      });
      const { height, time } = claims
        .map(({ anchor }) => anchor.header)
        .reduce((oldest, each) => (each.height < oldest.height ? each : oldest));
      if (time <= (trying.after ?? -1n)) throw new Setback(link.address, "behind", "its block is too early");
      const age = Math.max(Date.now(), Number(this.time.newest)) - Number(time);
      if (age <= MAX_AGE_MILLIS) return readings;
      if (trying.isClockDoubted && this.time.newest - time <= MAX_AGE_MILLIS) return readings;
      throw new SecondBest(link.address, "outdated", new Outdated(readings, age), height, SEARCH_FOR_CURRENT_MILLIS);
    }, trying);
  }

  /** The same, but it gives the newest answers however old they are. Show their time with them. */
  readNewest<T>(asked: readonly Query<T>[], trying: Asking = {}): Promise<Reading<T>[]> {
    const isClockDoubted = performance.now() < this.#clockDoubtedUntil;
    return this.#readAll(asked, { ...trying, isClockDoubted }).catch((error) => {
      if (!(error instanceof Outdated)) throw error;
      this.#clockDoubtedUntil = performance.now() + MAX_AGE_MILLIS;
      return error.readings;
    });
  }

  /** Finds a few more nodes, and uses them. Keep what it gives for `alsoUse`, and look again after a week. */
  async discover(trying: Trying = {}): Promise<Found[]> {
    const governance = (await this.readNewest([queries.governance()], trying))[0]?.value;
    const found = governance ? await discover(this.verifier, governance, String(this.nodes.links[0]?.address)) : [];
    this.alsoUse(found);
    return found;
  }

  /** From then on requests begin at one of the nearer nodes, drawn by lot, and no longer at the first listed. */
  alsoUse(found: readonly Found[]): void {
    for (const { address, roundTripMillis } of found) {
      this.nodes.introduce(this.#linkTo(nodeAddress(address)), roundTripMillis);
    }
  }

  /** At least that far off, whether our clock is wrong or the ledger's. No two are equal. */
  expiryAfter(lifeMillis: number): bigint {
    return this.time.expiryAfter(whole(lifeMillis, "lifeMillis"));
  }

  /** Checks a receipt, wherever it came from, and keeps later reads from going behind it. */
  accept(entry: AnyEntry): void {
    this.verifier.checkEntry(entry);
    this.#saw(entry.receipt.block.header);
  }

  /** The same for a proof of the state. Whatever a node proves passes through one of the two. */
  acceptAnswer<T>(
    query: Query<T>,
    proof: StateProof,
    anchor: Anchor,
    minPosition: bigint,
    link?: NodeLink,
  ): Reading<T> {
    const reading = this.verifier.checkAnswer(query, proof, anchor, minPosition);
    this.#saw(anchor.header, link);
    return reading;
  }

  async #lookAtTheTime(turn: number): Promise<void> {
    const { links, current } = this.nodes;
    const link = links[(links.indexOf(current) + turn) % links.length] as NodeLink;
    const header = await link.provedBlock(AbortSignal.timeout(LOOK_MILLIS));
    if (!this.verifier.isInDoubt(header)) this.#saw(header, link);
  }

  #linkTo(address: string): NodeLink {
    return new NodeLink(address, this.verifier, this.#keys, this.#gatherer);
  }

  #entryOf<T extends { action: Action } | { payment: Payment }>(
    what: T,
    { reply, anchor: { header, certificate } }: Claim,
  ): T & { receipt: Receipt } {
    prove(reply.kind === "receipt" && certificate, "signers", "no node signed it");
    const entry = { ...what, receipt: { inclusion: reply.inclusion, block: { header, certificate } } };
    this.accept(entry);
    return entry;
  }

  #closureOf(action: Action, { reply, anchor }: Claim): ActionClosed["how"] {
    prove(reply.kind === "closed", "reply", "the reply does not answer the action");
    const { value: isSpent } = this.acceptAnswer(
      queries.isSpent(action.signer, action.number),
      reply.proof,
      anchor,
      0n,
    );
    if (isSpent) return "already-used";
    prove(this.verifier.hasExpired(action, anchor.header), "reply", "the action is said to be closed, but is not");
    return "expired";
  }

  #saw(header: Header, link?: NodeLink): void {
    const { position, time } = header;
    prove(
      !hidesARescue(this.#seen, header, this.verifier),
      "position",
      "it knows nothing of a rescue that was seen before",
    );
    this.time.saw(time, link ?? {});
    const marks = [{ branch: this.verifier.branch, position, time }];
    this.#seen = joined(this.#seen, { promised: 0n, marks }, this.verifier);
  }
}
