/**
 * All of one client's requests of one kind: excess waits here, and only evidence causes a copy. It has no sockets, timers or clocks.
 * The Java library's `SendWindow` is its twin and gives the reason for each number; docs/window.txt holds the two alike.
 */

import { Credits, FaultEvidence, NOBODY } from "./node-loads.ts";
import type { Failover, FailoverPolicy, Itinerary, Kind } from "./policy.ts";
import { type Place, WaitingRoom } from "./waiting-room.ts";

const SCOUTS = 4;
const SCOUT_MILLIS = 2_000;
const CONTROL_MILLIS = 100;
const CONTROL_NODES = 3;
const ACTIONS_PER_TRIAL = 128;
const TICK_MILLIS = 25;

interface Outgoing {
  readonly account: bigint;
  readonly wake: () => void;
  /** The nodes whose credit it holds. */
  readonly owing: Set<number>;
  place: Place<Outgoing> | undefined;
  /** Undefined until it leaves the line. */
  failover: Failover | undefined;
  toSend: number[];
  begun: number;
  state: "new" | "joining" | "joined" | "over";
  isScout: boolean;
  isHeld: boolean;
}

export class SendWindow {
  readonly #credits: Credits;
  readonly #evidence = new FaultEvidence();
  readonly #waiting: WaitingRoom<Outgoing>;
  readonly #lastControls: number[] = [];
  #held: Outgoing[] = [];
  #scouts: { readonly request: Outgoing; readonly until: number }[] = [];
  #lastAnswerer = NOBODY;
  #controlAt = -Infinity;
  #sentSinceTrial = 0;
  #isAlarmSet = false;
  #isAdmitting = false;

  /** `alarm` has `tick` called at that time. */
  constructor(
    private readonly policy: FailoverPolicy,
    private readonly kind: Kind,
    private readonly alarm: (window: SendWindow, time: number) => void,
  ) {
    this.#credits = new Credits(policy);
    this.#waiting = new WaitingRoom(kind === "action");
  }

  /** The request takes that account's turn. `wake` has it polled, since its turn or the evidence has come. */
  begin(account: bigint, wake: () => void): Itinerary {
    const request: Outgoing = {
      account,
      wake,
      owing: new Set(),
      failover: undefined,
      toSend: [],
      begun: 0,
      state: "new",
      place: undefined,
      isScout: false,
      isHeld: false,
    };
    return {
      kind: this.kind,
      poll: (now) => this.#poll(request, now),
      dueAt: () => (request.isHeld ? Infinity : (request.failover?.dueAt() ?? Infinity)),
      wasOverdue: (node) => request.failover?.wasOverdue(node) ?? false,
      acknowledged: (node, now) => this.#acknowledged(request, node, now),
      failed: (node, retryAfter, now) => this.#failed(request, node, retryAfter, now),
      answered: (node, now) => this.#answered(request, node, now),
      abandoned: (now) => this.#end(request, now),
    };
  }

  tick(now: number): void {
    this.#isAlarmSet = false;
    const held = this.#held;
    this.#held = [];
    for (const request of held) {
      request.isHeld = isOverdue(request, now) && !this.#mayBeCopied(request, now);
      if (request.isHeld) this.#held.push(request);
      else if (request.state !== "over") request.wake();
    }
    this.#admit(now);
  }

  #poll(request: Outgoing, now: number): number[] {
    if (request.state === "new") this.#join(request, now);
    else if (request.toSend.length === 0 && isOverdue(request, now)) this.#copyOrHold(request, now);
    return request.toSend.splice(0);
  }

  #join(request: Outgoing, now: number): void {
    request.place = this.#waiting.enter(request.account, request);
    request.state = "joining";
    this.#admit(now);
    request.state = "joined";
  }

  #admit(now: number): void {
    if (this.#isAdmitting) return;
    this.#isAdmitting = true;
    while (!this.#waiting.isEmpty && this.#nodeWithRoom(now) !== NOBODY) {
      const next = this.#waiting.next();
      if (!next) break;
      this.#leaveTheLine(next, now);
    }
    this.#isAdmitting = false;
    if (!this.#waiting.isEmpty || this.#held.length > 0) this.#setAlarm(now);
  }

  #leaveTheLine(place: Place<Outgoing>, now: number): void {
    const { request } = place;
    const node = this.#firstNode(now);
    const failover = this.policy.begin(this.kind, now, node);
    request.failover = failover;
    request.begun = now;
    this.#send(request, this.#isBusy ? failover.askOnly(node, now) : failover.poll(now));
    this.#waiting.sent(place);
    if (request.state !== "joining") request.wake();
  }

  get #isBusy(): boolean {
    return this.#waiting.underWay >= SCOUTS;
  }

  #nodeWithRoom(now: number): number {
    const usual = this.policy.favourite(now);
    return this.#isBusy ? this.#credits.withRoom(usual, now) : usual;
  }

  #firstNode(now: number): number {
    const node = this.#nodeWithRoom(now);
    this.#sentSinceTrial++;
    if (this.kind === "read" || !this.#isBusy || now < this.#controlAt) return node;
    this.#controlAt = now + CONTROL_MILLIS;
    const second = this.#controlBeside(node, now);
    if (this.#lastControls.push(second) === CONTROL_NODES) this.#lastControls.shift();
    return second === NOBODY ? node : second;
  }

  #controlBeside(node: number, now: number): number {
    const usual = this.policy.favourite(now);
    const isDue = this.#sentSinceTrial >= ACTIONS_PER_TRIAL || !this.#credits.isInDoubt(usual);
    if (node !== usual && !this.policy.isAvoided(usual, now) && isDue) {
      this.#sentSinceTrial = 0;
      return usual;
    }
    const hasItsTurn = (other: number) => other !== node && !this.#lastControls.includes(other);
    const quick = this.#credits.spare(usual, (other) => hasItsTurn(other) && !this.#credits.lags(other, usual), now);
    return quick === NOBODY ? this.#credits.spare(usual, hasItsTurn, now) : quick;
  }

  #copyOrHold(request: Outgoing, now: number): void {
    const failover = request.failover as Failover;
    if (!this.#mayBeCopied(request, now)) {
      if (!request.isHeld) this.#held.push(request);
      request.isHeld = true;
      this.#setAlarm(now);
    } else if (request.isScout || !this.#isBusy) {
      this.#send(request, failover.poll(now));
    } else {
      const isNew = (node: number) => failover.mayAskAnew(node);
      const node =
        this.#lastAnswerer !== NOBODY && isNew(this.#lastAnswerer)
          ? this.#lastAnswerer
          : this.#credits.spare(this.policy.favourite(now), isNew, now);
      this.#send(request, node === NOBODY ? failover.poll(now) : failover.askOnly(node, now));
    }
  }

  #mayBeCopied(request: Outgoing, now: number): boolean {
    const failover = request.failover as Failover;
    if (request.isScout || failover.lacksAnAttempt() || failover.isLetDown(this.#evidence, now)) return true;
    this.#scouts = this.#scouts.filter((scout) => scout.request.state !== "over" && scout.until > now);
    request.isScout = this.#scouts.length < SCOUTS;
    if (request.isScout) this.#scouts.push({ request, until: now + SCOUT_MILLIS });
    return request.isScout;
  }

  #send(request: Outgoing, nodes: number[]): void {
    request.toSend = nodes;
    for (const node of nodes) {
      request.owing.add(node);
      this.#credits.take(node);
    }
  }

  #acknowledged(request: Outgoing, node: number, now: number): void {
    if (request.state === "over") return;
    request.failover?.acknowledged(node, now);
    this.#heardFrom(request, node, now);
    this.#admit(now);
  }

  #heardFrom(request: Outgoing, node: number, now: number): void {
    if (!request.owing.delete(node)) return;
    const sent = (request.failover as Failover).sentAt(node);
    this.#credits.acknowledged(node, now - sent);
    this.#evidence.heard(node, sent, now);
  }

  #failed(request: Outgoing, node: number, retryAfter: number, now: number): void {
    request.failover?.failed(node, retryAfter, now);
    if (!request.owing.delete(node)) this.#credits.take(node);
    this.#credits.refused(node, now);
  }

  #answered(request: Outgoing, node: number, now: number): void {
    const failover = request.failover as Failover;
    failover.answered(node, now);
    this.#heardFrom(request, node, now);
    this.#lastAnswerer = node;
    this.#evidence.answered(node, request.begun, failover.sentAt(node), now);
    if (this.kind === "action" && failover.sentAt(node) === request.begun) {
      this.#credits.receiptTook(node, now - request.begun);
      this.#waiting.receiptTook(now - request.begun, now);
    }
    this.#end(request, now);
  }

  #end(request: Outgoing, now: number): void {
    if (request.state === "over") return;
    request.state = "over";
    if (request.place) this.#waiting.leave(request.place);
    if (!request.failover) return;
    for (const node of request.owing) this.#credits.giveBack(node);
    request.owing.clear();
    this.#admit(now);
  }

  #setAlarm(now: number): void {
    if (!this.#isAlarmSet) this.alarm(this, now + TICK_MILLIS);
    this.#isAlarmSet = true;
  }
}

const isOverdue = ({ state, failover }: Outgoing, now: number) =>
  state !== "over" && failover !== undefined && now >= failover.dueAt();
