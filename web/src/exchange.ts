/** One `POST /v1/batch`, and how a busy client's requests come to share one. */
import type { Anchor } from "./blocks.ts";
import type { Try } from "./failover.ts";
import { encodeBatch, Frame, type Reply, Request } from "./frames.ts";
import { Setback } from "./setback.ts";
import { prove } from "./unproved.ts";
import type { Pass } from "./visit.ts";
import { concat, Malformed, Reader } from "./wire.ts";

/** With fewer exchanges under way, each request has its own at once. A browser allows six. */
const LONE_EXCHANGES = 3;
/** Beyond that the next waits this long for each one under way, so their number grows only as the root of the nodes' wait. */
const GATHERING_MILLIS = 5;
/** It also waits a millisecond for each request of the last beat, but well within the time that a node has to acknowledge. */
const MOST_GATHERING_MILLIS = 200;
/** In two beats. A member's own device seldom has so many. */
const BUSY_REQUESTS = 16;
/** Half of what a node takes, which leaves room for the largest request to go in last. */
const MOST_BYTES = 128 << 10;
const PASS_BYTES = 400;
/** That it is taken, its block, and its reply. */
const FRAMES_PER_REQUEST = 3;
/** A frame does not say how long it is. One that comes in many pieces is read again for each only up to so many bytes in all. */
const REREAD_BYTES = 1 << 20;

/** A reply and the block that it claims to reflect, if any. Neither has been checked yet. */
export interface LooseClaim {
  readonly reply: Exclude<Reply, { kind: "problem" }>;
  readonly anchor?: Anchor | undefined;
}

export const areReads = (requests: readonly Request[]) =>
  requests.every(({ kind }) => kind !== "submit" && kind !== "repeat");

/** One caller's requests, which succeed or fail together. */
export class Party {
  readonly encoded: Uint8Array[];
  readonly claims: LooseClaim[] = [];
  readonly result: Promise<LooseClaim[]>;
  problem: Setback | undefined;
  replies = 0;
  isOver = false;
  onAbort = () => {};
  #end!: (failure?: unknown) => void;

  constructor(
    readonly requests: readonly Request[],
    readonly attempt: Omit<Try, "isRepeat">,
    readonly pass: Pass | undefined,
  ) {
    const { signal } = attempt;
    signal.throwIfAborted();
    this.encoded = requests.map((request) => Request.encode(request));
    const abort = () => {
      this.end(signal.reason);
      this.onAbort();
    };
    signal.addEventListener("abort", abort);
    this.result = new Promise((resolve, reject) => {
      this.#end = (failure) => {
        signal.removeEventListener("abort", abort);
        if (failure === undefined) resolve(this.claims);
        else reject(failure);
      };
    });
  }

  end(failure: unknown = this.problem): void {
    if (!this.isOver) this.#end(failure);
    this.isOver = true;
  }
}

type Send = (parties: readonly Party[]) => Promise<void>;

/**
 * Sends a client's requests: singly while they are few, and otherwise together. All leave on one beat, whatever their node, so that
 * their answers rest on few blocks. To check a block's certificate costs as much as fifty actions.
 */
export class Gatherer {
  readonly #waiting = new Map<Send, { readonly parties: Party[]; bytes: number }>();
  #underWay = 0;
  #gathered = 0;
  #gatheredBefore = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  /** Whether requests have lately had to share. */
  get isBusy(): boolean {
    return this.#gatheredBefore + this.#gathered > BUSY_REQUESTS;
  }

  /** Those with the same `send` may share an exchange. */
  add(party: Party, send: Send): void {
    if (!this.#timer && this.#underWay < LONE_EXCHANGES) {
      this.#start([party], send);
      return;
    }
    const group = this.#waiting.get(send) ?? { parties: [], bytes: 0 };
    group.parties.push(party);
    group.bytes += party.encoded.reduce((sum, { length }) => sum + length, party.pass ? PASS_BYTES : 0);
    this.#gathered++;
    this.#waiting.set(send, group);
    if (group.bytes >= MOST_BYTES) {
      this.#waiting.delete(send);
      this.#start(group.parties, send);
    }
    const millis = Math.max(GATHERING_MILLIS * this.#underWay, this.#gatheredBefore);
    this.#timer ??= setTimeout(() => this.#beat(), Math.min(millis, MOST_GATHERING_MILLIS));
  }

  #beat(): void {
    [this.#gatheredBefore, this.#gathered, this.#timer] = [this.#gathered, 0, undefined];
    for (const [send, { parties }] of this.#waiting) this.#start(parties, send);
    this.#waiting.clear();
  }

  async #start(parties: readonly Party[], send: Send): Promise<void> {
    const live = parties.filter(({ isOver }) => !isOver);
    if (live.length === 0) return;
    this.#underWay++;
    await send(live);
    this.#underWay--;
  }
}

/** Gives each party its replies as they come, so that none waits for another's. */
export class Exchange {
  readonly #hangUp = new AbortController();
  /** By tag. */
  readonly #asked: { readonly party: Party; readonly index: number; isAnswered: boolean }[];
  #complete: Party[] = [];
  #unanswered: number;
  #framesLeft: number;
  #unread: Uint8Array[] = [];
  #unreadBytes = 0;
  #rereadBytesLeft = REREAD_BYTES;

  constructor(
    private readonly node: string,
    private readonly parties: readonly Party[],
  ) {
    this.#asked = parties.flatMap((party) => party.requests.map((_, index) => ({ party, index, isAnswered: false })));
    this.#unanswered = this.#asked.length;
    this.#framesLeft = FRAMES_PER_REQUEST * this.#asked.length + 1;
    for (const party of parties) party.onAbort = () => this.#hangUpIfDeserted();
  }

  get signal(): AbortSignal {
    return this.#hangUp.signal;
  }

  get body(): Uint8Array {
    return encodeBatch(this.parties.flatMap(({ encoded, pass }) => encoded.map((request) => ({ request, pass }))));
  }

  /** The frames that this piece of the response completes. Without a piece, the response has ended. */
  *frames(piece?: Uint8Array): Generator<Frame> {
    if (piece) {
      this.#unread.push(piece);
      this.#unreadBytes += piece.length;
      this.#rereadBytesLeft += 2 * piece.length;
      if (this.#unreadBytes > this.#rereadBytesLeft) return;
    }
    const bytes = concat(...this.#unread);
    let left = bytes.length;
    for (const reader = new Reader(bytes); left > 0; left = reader.remaining) {
      let frame: Frame;
      try {
        frame = Frame.read(reader);
      } catch (error) {
        if (piece && error instanceof Malformed) break;
        throw error;
      }
      if (frame.kind !== "nextEpoch") prove(this.#framesLeft-- > 0, "reply", "it sent more than was asked for");
      yield frame;
    }
    [this.#unread, this.#unreadBytes] = [[bytes.subarray(bytes.length - left)], left];
    this.#rereadBytesLeft -= left;
  }

  taken(tag: bigint): void {
    const party = this.#asked[Number(tag)]?.party;
    if (party && !party.isOver) party.attempt.onTaken();
  }

  replied(tag: bigint, reply: Reply, anchor: Anchor | undefined): void {
    const asked = this.#asked[Number(tag)];
    prove(asked && !asked.isAnswered, "reply", "it answered what was not asked");
    asked.isAnswered = true;
    this.#unanswered--;
    const { party, index } = asked;
    if (reply.kind === "problem") party.problem ??= Setback.ofProblem(this.node, reply);
    else party.claims[index] = { reply, anchor };
    if (++party.replies === party.requests.length) this.#complete.push(party);
  }

  /** The last replies wait for the response's end, which keeps its connection for the next. */
  deliver(): void {
    if (this.#unanswered === 0 || this.#complete.length === 0) return;
    for (const party of this.#complete.splice(0)) party.end();
    this.#hangUpIfDeserted();
  }

  finish(): void {
    for (const party of this.parties) if (party.problem || party.replies === party.requests.length) party.end();
    prove(
      this.parties.every(({ isOver }) => isOver),
      "reply",
      "a request was left without a reply",
    );
  }

  fail(error: unknown): void {
    for (const party of this.parties) party.end(party.problem ?? error);
    this.#hangUp.abort();
  }

  #hangUpIfDeserted(): void {
    if (this.parties.findLast(({ isOver }) => !isOver) === undefined) this.#hangUp.abort();
  }
}
