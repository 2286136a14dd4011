import { Action } from "./actions.ts";
import { type Anchor, applyEdit, blockHash, type Header } from "./blocks.ts";
import { areReads, Exchange, Gatherer, type LooseClaim, Party } from "./exchange.ts";
import type { Try } from "./failover.ts";
import type { Frame, Reply, Request } from "./frames.ts";
import { queries } from "./queries.ts";
import { Setback } from "./setback.ts";
import { prove } from "./unproved.ts";
import type { Verifier } from "./verifier.ts";
import { Pass, ReadingKeys, Visit } from "./visit.ts";
import { concat, decode, toBase64Url, toHex } from "./wire.ts";

/** For all of a node's open answers: room for the largest batch of reads. A lying node could otherwise send for ever. */
const MAX_RESPONSE_BYTES = 64 << 20;
/** Four times the longest graph. Parsed, it may take fifty times as much. */
const MAX_JSON_BYTES = 1 << 20;
const MAX_EVENT_CHARACTERS = 1 << 20;
const SHORT_READS = ["account", "card"];

/** A reply and the block that it claims to reflect. Neither has been checked yet. */
export interface Claim {
  readonly reply: Exclude<Reply, { kind: "problem" }>;
  readonly anchor: Anchor;
}

/** One node's HTTP API. Nothing here tries twice, or believes anything. */
export class NodeLink {
  readonly visit: Visit;
  /** A node answers reads sooner if no actions come with them. */
  readonly #sendActions = (parties: readonly Party[]) => this.#send(parties);
  readonly #sendReads = (parties: readonly Party[]) => this.#send(parties);
  #openBytes = 0;

  constructor(
    readonly address: string,
    private readonly verifier: Verifier,
    keys = new ReadingKeys(),
    private readonly gatherer = new Gatherer(),
  ) {
    this.visit = new Visit(verifier.network, address, keys);
  }

  /** One claim for each request, in their order. Rosters that come along go to the verifier. */
  async ask(requests: readonly Request[], attempt: Try): Promise<Claim[]> {
    return (await this.replies(requests, attempt)).map(({ reply, anchor }) => {
      prove(anchor, "reply", "a reply names no block");
      return { reply, anchor };
    });
  }

  /** The same, for replies that need no block. */
  async replies(requests: readonly Request[], attempt: Try): Promise<LooseClaim[]> {
    const claims = await this.visit.run((pass) => this.#exchange(requests, attempt, pass), {
      account: () => requests[0] && accountOf(requests[0]),
      needsPass: areReads(requests),
      provedTime: () => this.#provedTime(attempt.signal),
    });
    for (const { anchor } of claims) if (anchor) await this.settle(anchor.header, attempt.signal);
    return claims;
  }

  /** If a rescue under version 1 may have abandoned that block, it throws unless this node shows that none has. */
  async settle(block: Header, signal: AbortSignal): Promise<void> {
    if (!this.verifier.isInDoubt(block)) return;
    await this.verifier.settle(block, async (height) => {
      const [claim] = await this.#exchange([{ kind: "headersAround", height }], { signal, onTaken() {} });
      if (claim?.reply.kind === "headers") return { following: claim.reply.headers };
      prove(claim?.anchor && claim.reply.kind === "value", "reply", "the reply does not answer the question");
      return { sealed: this.verifier.sealedIn(claim.reply.proof, claim.anchor) };
    });
  }

  async #provedTime(signal: AbortSignal): Promise<bigint> {
    return (await this.provedBlock(signal)).time;
  }

  async provedBlock(signal: AbortSignal): Promise<Header> {
    // Any node proves to anybody that there is no such account.
    const query = queries.card(1n << 40n);
    const [claim] = await this.#exchange([{ kind: "read", question: query.question, minPosition: 0n }], {
      signal,
      onTaken() {},
    });
    prove(claim?.anchor && claim.reply.kind === "value", "reply", "the reply does not answer the question");
    this.verifier.checkAnswer(query, claim.reply.proof, claim.anchor, 0n);
    return claim.anchor.header;
  }

  /** Only what is sure to have a short answer shares an exchange. */
  async #exchange(requests: readonly Request[], attempt: Omit<Try, "isRepeat">, pass?: Pass): Promise<LooseClaim[]> {
    const party = new Party(requests, attempt, pass);
    const only = requests.length === 1 ? requests[0] : undefined;
    if (only && "action" in only) this.gatherer.add(party, this.#sendActions);
    else if (only?.kind === "read" && SHORT_READS.includes(only.question.kind))
      this.gatherer.add(party, this.#sendReads);
    else this.#send([party]);
    return party.result;
  }

  async #send(parties: readonly Party[]): Promise<void> {
    const exchange = new Exchange(this.address, parties);
    try {
      const rosters = this.verifier.knownRosters;
      const epoch = rosters > 1 ? `&epoch=${toHex(this.verifier.epochId.hash)}` : "";
      // With no Content-Type, a browser sends it to any origin without first asking leave.
      const response = await this.#fetch(`/v1/batch?rosters=${rosters}${epoch}&acks=1`, {
        method: "POST",
        body: Uint8Array.from(exchange.body),
        signal: exchange.signal,
      });
      // A node begins its response before it has looked at an action, so for that only its own frame counts.
      for (const { requests, attempt, isOver } of parties) if (!isOver && areReads(requests)) attempt.onTaken();
      await this.#follow(response, exchange, rosters);
      exchange.finish();
    } catch (error) {
      exchange.fail(error);
    }
  }

  async #follow(response: Response, exchange: Exchange, rosters: number): Promise<void> {
    let anchor: Anchor | undefined;
    let used: Anchor | undefined;
    // A node that does not have our newest epoch sends all of its own.
    let endingEpochs = [0n, BigInt(rosters - 1)];
    let told = this.verifier;
    const take = async (frames: Iterable<Frame>) => {
      for (const frame of frames) {
        if (frame.kind === "genesis") await this.verifier.learnGenesis(frame.genesis);
        else if (frame.kind === "taken") exchange.taken(frame.tag);
        else if (frame.kind === "reply") {
          if (anchor && anchor !== used && this.gatherer.isBusy) await this.verifier.checkAhead(anchor);
          used = anchor;
          exchange.replied(frame.tag, frame.reply, anchor);
        } else if (frame.kind === "nextEpoch") {
          const { epoch } = frame.edit.last.header;
          prove(endingEpochs.includes(epoch), "reply", "it sent a change of roster out of turn");
          endingEpochs = [epoch + 1n];
          told = await this.#learn(frame, told);
        } else {
          anchor = frame.anchor;
          if (told === this.verifier) continue;
          const { header, certificate } = anchor;
          prove(certificate, "signers", "no node signed it");
          this.verifier.weigh(told, { header, certificate });
          told = this.verifier;
        }
      }
    };
    for await (const piece of this.#piecesOf(response, MAX_RESPONSE_BYTES)) {
      await take(exchange.frames(piece));
      exchange.deliver();
    }
    await take(exchange.frames());
  }

  async json<T>(path: string, { signal, onTaken }: Try): Promise<T> {
    const response = await this.#get(path, signal);
    onTaken();
    return JSON.parse(await this.#text(response));
  }

  /** The data of each server-sent event, until the node hangs up. */
  async *events(path: string, signal: AbortSignal): AsyncGenerator<string> {
    const decoder = new TextDecoder();
    let unfinished = "";
    for await (const chunk of chunksOf(await this.#get(path, signal))) {
      const lines = (unfinished + decoder.decode(chunk, { stream: true })).split("\n");
      unfinished = lines.pop() ?? "";
      prove(unfinished.length <= MAX_EVENT_CHARACTERS, "reply", "an event has no end");
      yield* lines.filter((line) => line.startsWith("data:")).map((line) => line.slice("data:".length));
    }
  }

  /** Another request may have brought it meanwhile. If it parts from the verifier's history, it goes to a second one, which is given. */
  async #learn({ edit }: Frame & { kind: "nextEpoch" }, told: Verifier): Promise<Verifier> {
    const { header } = edit.last;
    if (told.contains({ number: header.epoch + 1n, hash: blockHash(told.network, header) })) return told;
    const learner = header.epoch + 1n < told.knownRosters ? told.upTo(header.epoch) : told;
    await learner.learnEpoch(applyEdit(learner.roster(header.epoch), edit));
    return learner;
  }

  /** A browser asks leave before it sends a pass in a header, so none is sent unasked. */
  #get(path: string, signal: AbortSignal): Promise<Response> {
    const ask = (pass?: Pass) =>
      this.#fetch(path, { signal, headers: pass ? { authorization: `Bearer ${toBase64Url(Pass.encode(pass))}` } : {} });
    return this.visit.run(ask, { needsPass: false, provedTime: () => this.#provedTime(signal) });
  }

  async #fetch(path: string, options: RequestInit): Promise<Response> {
    // A node may not send us elsewhere. Not "error": with that, Node 20 forgets the signal at its next garbage collection.
    const response = await fetch(this.address + path, { ...options, redirect: "manual" });
    if (response.ok) return response;
    throw Setback.ofResponse(this.address, response, await this.#text(response));
  }

  async #text(response: Response): Promise<string> {
    const pieces = [];
    for await (const piece of this.#piecesOf(response, MAX_JSON_BYTES)) pieces.push(piece);
    return new TextDecoder().decode(concat(...pieces));
  }

  async *#piecesOf(response: Response, maxBytes: number): AsyncGenerator<Uint8Array> {
    let length = 0;
    try {
      for await (const piece of chunksOf(response)) {
        length += piece.length;
        this.#openBytes += piece.length;
        prove(length <= maxBytes && this.#openBytes <= MAX_RESPONSE_BYTES, "reply", "the answer has no end");
        yield piece;
      }
    } finally {
      this.#openBytes -= length;
    }
  }
}

/** Only a hint of whose key may read it: the node decides. */
function accountOf(request: Request): bigint | undefined {
  if ("action" in request) return decode(Action, request.action).signer;
  const about = request.kind === "read" ? request.question : request;
  if (about.kind === "account" || about.kind === "access") return about.number;
  return "account" in about
    ? about.account
    : "signer" in about
      ? about.signer
      : "payer" in about
        ? about.payer
        : "owner" in about
          ? about.owner
          : undefined;
}

async function* chunksOf(response: Response): AsyncGenerator<Uint8Array> {
  const reader = response.body?.getReader();
  try {
    for (let next = await reader?.read(); next?.value; next = await reader?.read()) yield next.value;
  } finally {
    reader?.cancel().catch(() => {});
  }
}

/** Accepts `host:port` as well as a URL. */
export function nodeAddress(written: string): string {
  try {
    return new URL(/^https?:\/\//.test(written) ? written : `http://${written}`).href.replace(/\/$/, "");
  } catch {
    throw new RangeError(`"${written}" is not the address of a node`);
  }
}
