import { Action } from "./actions.ts";
import { Failover, type Trying } from "./failover.ts";
import { type Claim, NodeLink, nodeAddress } from "./node.ts";
import { type Query, queries, type Reading } from "./queries.ts";
import type { AnyEntry, Receipt } from "./receipts.ts";
import { ActionClosed, NoAnswer, Setback } from "./setback.ts";
import { prove } from "./unproved.ts";
import { Verifier } from "./verifier.ts";

/** An answer this old is still true of its position, but the next question goes to another node. */
const STALE_MILLIS = 30_000;

export interface ClientOptions {
  /** The network id in hexadecimal: the only thing that is trusted. */
  readonly network: string;
  /** Each as a URL or `host:port`, the nearest first. */
  readonly nodes: readonly string[];
  /** The highest position seen in an earlier run, so that reads do not go backward across a restart. */
  readonly position?: bigint;
}

/** Submits and reads through any node that answers, and returns only what it has verified (PROTOCOL.md, section 8). */
export class Client {
  readonly verifier: Verifier;
  readonly nodes: Failover;
  #position: bigint;

  constructor({ network, nodes, position = 0n }: ClientOptions) {
    this.verifier = Verifier.of(network);
    this.nodes = new Failover([...new Set(nodes.map(nodeAddress))].map((each) => new NodeLink(each, this.verifier)));
    this.#position = position;
  }

  /** The highest position of any receipt or read so far. No later read reflects a lower one. */
  get position(): bigint {
    return this.#position;
  }

  /**
   * Sends the same bytes to node after node until one proves what became of them. A receipt says that the action has a
   * position; its verdict says whether the rules allowed it. After `NoAnswer`, submit the same action again.
   */
  async submit(action: Action, trying: Trying = {}): Promise<Receipt> {
    const request = { kind: "submit", action: Action.encode(action) } as const;
    const askedSinceUsed = new Set<NodeLink>();
    const attempt = async (link: NodeLink, signal: AbortSignal): Promise<Receipt | ActionClosed> => {
      if (askedSinceUsed.size === this.nodes.links.length) return new ActionClosed("already-used");
      if (askedSinceUsed.size > 0) askedSinceUsed.add(link);
      const [claim] = (await link.ask([request], signal)) as [Claim];
      if (claim.reply.kind === "receipt") return this.#receiptOf(action, claim);
      if (this.#closureOf(action, claim) === "expired") return new ActionClosed("expired");
      // This node may be keeping the receipt back, so every other one is asked for it.
      askedSinceUsed.add(link);
      throw new Setback(link.address, "already-used", "it has no receipt to show");
    };
    const result = await this.nodes.run(attempt, trying).catch((error) => {
      throw error instanceof NoAnswer && askedSinceUsed.size > 0 ? new ActionClosed("already-used") : error;
    });
    if (result instanceof ActionClosed) throw result;
    return result;
  }

  async read<T>(query: Query<T>, trying: Trying = {}): Promise<Reading<T>> {
    return (await this.readAll([query], trying))[0] as Reading<T>;
  }

  /** Several reads in one exchange. Each reports its own position. */
  readAll<T>(asked: readonly Query<T>[], trying: Trying = {}): Promise<Reading<T>[]> {
    return this.nodes.run(async (link, signal) => {
      const minPosition = this.#position;
      const claims = await link.ask(
        asked.map(({ question }) => ({ kind: "read", question, minPosition })),
        signal,
      );
      return claims.map(({ reply, anchor }, index) => {
        prove(reply.kind === "value", "reply", "the reply does not answer the question");
        const reading = this.verifier.checkAnswer(asked[index] as Query<T>, reply.proof, anchor, minPosition);
        if (Date.now() - Number(reading.time) > STALE_MILLIS) this.nodes.turnFrom(link);
        this.#saw(reading.position);
        return reading;
      });
    }, trying);
  }

  /** Checks a receipt, wherever it came from, and keeps later reads from going behind it. */
  accept(entry: AnyEntry): void {
    this.verifier.checkEntry(entry);
    this.#saw(entry.receipt.block.header.position);
  }

  #receiptOf(action: Action, { reply, anchor: { header, certificate } }: Claim): Receipt {
    prove(reply.kind === "receipt" && certificate, "signers", "no node signed it");
    const receipt = { inclusion: reply.inclusion, block: { header, certificate } };
    this.accept({ action, receipt });
    return receipt;
  }

  #closureOf(action: Action, { reply, anchor }: Claim): ActionClosed["how"] {
    prove(reply.kind === "closed", "reply", "the reply does not answer the action");
    const { value: isSpent, time } = this.verifier.checkAnswer(
      queries.isSpent(action.signer, action.number),
      reply.proof,
      anchor,
      0n,
    );
    if (isSpent) return "already-used";
    prove(action.expiry > 0n && time > action.expiry, "reply", "the action is said to be closed, but is not");
    return "expired";
  }

  #saw(position: bigint): void {
    if (position > this.#position) this.#position = position;
  }
}
