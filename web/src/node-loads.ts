/** What a `SendWindow` knows of the nodes. The Java classes of the same names give the reasons. */

import { Estimate, type FailoverPolicy, type Finding, LEAST_PATIENCE_MILLIS } from "./policy.ts";
import { Queue } from "./waiting-room.ts";

export const NOBODY = -1;
const WINDOW_SIZE = 384;
const REQUESTS_PER_MILLISECOND = 8;
const MOST_ROUND_TRIP_MILLIS = 200;
const MOST_SPARES = 7;
const REFUSAL_MILLIS = 250;
const LEAST_LAG_MILLIS = 200;
const UNKNOWN_WAIT_MILLIS = 2 ** 31;
const LEAST_GRACE_MILLIS = 100;
const SILENCE_MILLIS = 250;
const MARGIN_MILLIS = LEAST_PATIENCE_MILLIS;

const { floor, max, min } = Math;

/** How many requests each node has yet to acknowledge, and so which has room for the next. */
export class Credits {
  readonly #balances: { receiptWait: Estimate; taken: number; leastRoundTrip: number }[] = [];
  readonly #refusals = new Queue<{ readonly node: number; readonly until: number }>();
  /** The quickest first. */
  #spares: number[] = [];

  constructor(private readonly policy: FailoverPolicy) {}

  take(node: number): void {
    this.#balanceOf(node).taken++;
  }

  giveBack(node: number): void {
    this.#balanceOf(node).taken--;
  }

  acknowledged(node: number, afterMillis: number): void {
    const balance = this.#balanceOf(node);
    balance.taken--;
    balance.leastRoundTrip = min(balance.leastRoundTrip, afterMillis);
  }

  receiptTook(node: number, millis: number): void {
    this.#balanceOf(node).receiptWait.add(millis);
    if (this.#spares.includes(node)) this.#spares.sort((one, other) => this.#waitOf(one) - this.#waitOf(other));
  }

  refused(node: number, now: number): void {
    this.#forgetRefusals(now);
    this.#refusals.add({ node, until: now + REFUSAL_MILLIS });
  }

  /** The usual node, or else a spare one. One that lags, or has let the client down, is a last resort. */
  withRoom(usual: number, now: number): number {
    this.#forgetRefusals(now);
    if (!this.isInDoubt(usual) && this.#hasRoom(usual)) return usual;
    const spare = this.spare(usual, (node) => this.#hasRoom(node), now);
    const isLastResort = this.#spares.length === 0 || !this.policy.isAvoided(usual, now);
    return spare === NOBODY && this.#hasRoom(usual) && isLastResort ? usual : spare;
  }

  /** A node other than the usual one that suits and is not avoided. */
  spare(usual: number, suits: (node: number) => boolean, now: number): number {
    const isOut = (node: number) => node === usual || this.policy.isAvoided(node, now);
    this.#spares = this.#spares.filter((node) => !isOut(node));
    const kept = this.#spares.find(suits);
    if (kept !== undefined || this.#spares.length >= MOST_SPARES) return kept ?? NOBODY;
    const standing = (node: number) =>
      isOut(node) || this.#spares.includes(node) ? -1 : Number(!this.policy.isInGoodStanding(node));
    const next = this.policy.best(standing, "near", now);
    if (next === NOBODY) return NOBODY;
    this.#spares.push(next);
    return suits(next) ? next : this.spare(usual, suits, now);
  }

  /** Whether its receipts come clearly later than the quickest node's. */
  lags(node: number, usual: number): boolean {
    const best = min(
      this.#spares[0] === undefined ? UNKNOWN_WAIT_MILLIS : this.#waitOf(this.#spares[0]),
      this.policy.isInGoodStanding(usual) ? this.#waitOf(usual) : UNKNOWN_WAIT_MILLIS,
    );
    return this.#balanceOf(node).receiptWait.mean(0) > best + max(LEAST_LAG_MILLIS, floor(best / 3));
  }

  isInDoubt(usual: number): boolean {
    return !this.policy.isInGoodStanding(usual) || this.lags(usual, usual);
  }

  #waitOf(node: number): number {
    return this.#balanceOf(node).receiptWait.mean(UNKNOWN_WAIT_MILLIS);
  }

  #forgetRefusals(now: number): void {
    while ((this.#refusals.first?.until ?? Infinity) <= now) this.giveBack(this.#refusals.remove().node);
  }

  #hasRoom(node: number): boolean {
    const { taken, leastRoundTrip } = this.#balanceOf(node);
    const roundTrip = leastRoundTrip === Infinity ? 0 : min(leastRoundTrip, MOST_ROUND_TRIP_MILLIS);
    return taken < WINDOW_SIZE + REQUESTS_PER_MILLISECOND * roundTrip;
  }

  #balanceOf(node: number) {
    this.#balances[node] ??= { receiptWait: new Estimate(), taken: 0, leastRoundTrip: Infinity };
    return this.#balances[node];
  }
}

/** Tells a node that fails a request from a network that is slow for all, by what has become of the client's other requests. */
export class FaultEvidence {
  readonly #nodes: { heard: number; answered: number; isGone: boolean }[] = [];
  readonly #withinGrace = new Queue<{ readonly begun: number; readonly sent: number; readonly heard: number }>();
  readonly #usualWait = new Estimate();
  #heardSent = -Infinity;
  /** Of all answers whose grace is over. */
  readonly #newest = { begun: -Infinity, sent: -Infinity };

  heard(node: number, sent: number, now: number): void {
    const seen = this.#seenOf(node);
    seen.heard = now;
    seen.isGone = false;
    this.#heardSent = max(this.#heardSent, sent);
  }

  answered(node: number, begun: number, sent: number, now: number): void {
    this.heard(node, sent, now);
    this.#seenOf(node).answered = now;
    this.#usualWait.add(now - begun);
    this.#withinGrace.add({ begun, sent, heard: now });
    this.#settle(now);
  }

  /** Of a copy that is overdue. */
  against(node: number, sent: number, isAcknowledged: boolean, now: number): Finding {
    this.#settle(now);
    const [seen, usual] = [this.#seenOf(node), this.#usualWait.mean(0)];
    const isSilent = seen.heard < min(this.#heardSent, now - SILENCE_MILLIS);
    seen.isGone ||= isSilent && !isAcknowledged && sent <= this.#heardSent;
    const givesNoAnswers = seen.answered + max(MARGIN_MILLIS, floor(usual / 2)) <= now;
    if (seen.isGone || (isAcknowledged && givesNoAnswers && sent <= this.#newest.sent)) return "node outrun";
    return sent + max(MARGIN_MILLIS, usual) < this.#newest.begun ? "overtaken" : "none";
  }

  #settle(now: number): void {
    const grace = min(max(floor(this.#usualWait.mean(0) / 4), LEAST_GRACE_MILLIS), MARGIN_MILLIS);
    while ((this.#withinGrace.first?.heard ?? Infinity) + grace <= now) {
      const { begun, sent } = this.#withinGrace.remove();
      this.#newest.begun = max(this.#newest.begun, begun);
      this.#newest.sent = max(this.#newest.sent, sent);
    }
  }

  #seenOf(node: number) {
    this.#nodes[node] ??= { heard: -Infinity, answered: -Infinity, isGone: false };
    return this.#nodes[node];
  }
}
