import { Action } from "./actions.ts";
import { type Anchor, applyEdit, blockHash, type Header } from "./blocks.ts";
import type { Try } from "./failover.ts";
import { encodeBatch, Frame, type Reply, type Request } from "./frames.ts";
import { queries } from "./queries.ts";
import { Setback } from "./setback.ts";
import { prove } from "./unproved.ts";
import type { Verifier } from "./verifier.ts";
import { Pass, ReadingKeys, Visit } from "./visit.ts";
import { concat, decode, Reader, toBase64Url, toHex } from "./wire.ts";

/** For all of a node's open answers: room for the largest batch of reads. A lying node could otherwise send for ever. */
const MAX_RESPONSE_BYTES = 64 << 20;
/** Four times the longest graph. Parsed, it may take fifty times as much. */
const MAX_JSON_BYTES = 1 << 20;
const MAX_EVENT_CHARACTERS = 1 << 20;
/** That it is taken, its block, and its reply. */
const FRAMES_PER_REQUEST = 3;
const [TAKEN] = Frame.encode({ kind: "taken", tag: 0n });

/** A reply and the block that it claims to reflect. Neither has been checked yet. */
export interface Claim {
  readonly reply: Exclude<Reply, { kind: "problem" }>;
  readonly anchor: Anchor;
}

type LooseClaim = Pick<Claim, "reply"> & Partial<Claim>;

/** One node's HTTP API. Nothing here tries twice, or believes anything. */
export class NodeLink {
  readonly visit: Visit;
  #openBytes = 0;

  constructor(
    readonly address: string,
    private readonly verifier: Verifier,
    keys = new ReadingKeys(),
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
      account: requests[0] && accountOf(requests[0]),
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
    // Any node proves to anybody that there is no such account.
    const query = queries.card(1n << 40n);
    const [claim] = await this.#exchange([{ kind: "read", question: query.question, minPosition: 0n }], {
      signal,
      onTaken() {},
    });
    prove(claim?.anchor && claim.reply.kind === "value", "reply", "the reply does not answer the question");
    return this.verifier.checkAnswer(query, claim.reply.proof, claim.anchor, 0n).time;
  }

  async #exchange(
    requests: readonly Request[],
    { signal, onTaken }: Omit<Try, "isRepeat">,
    pass?: Pass,
  ): Promise<LooseClaim[]> {
    const rosters = this.verifier.knownRosters;
    const epoch = rosters > 1 ? `&epoch=${toHex(this.verifier.epochId.hash)}` : "";
    // With no Content-Type, a browser sends it to any origin without first asking leave.
    const response = await this.#fetch(`/v1/batch?rosters=${rosters}${epoch}&acks=1`, {
      method: "POST",
      body: Uint8Array.from(encodeBatch(requests, pass)),
      signal,
    });
    // A node begins its response before it has looked at an action, so for that only its first frame counts.
    if (areReads(requests)) onTaken();
    const body = await this.#body(response, MAX_RESPONSE_BYTES, (first) => first === TAKEN && onTaken());
    const claims = new Map<bigint, LooseClaim>();
    let anchor: Anchor | undefined;
    let framesLeft = FRAMES_PER_REQUEST * requests.length + 1;
    // A node that does not have our newest epoch sends all of its own.
    let endingEpochs = [0n, BigInt(rosters - 1)];
    let told = this.verifier;
    for (const reader = new Reader(body); reader.remaining > 0; ) {
      const frame = Frame.read(reader);
      if (frame.kind !== "nextEpoch") prove(framesLeft-- > 0, "reply", "it sent more than was asked for");
      else {
        const { epoch } = frame.edit.last.header;
        prove(endingEpochs.includes(epoch), "reply", "it sent a change of roster out of turn");
        endingEpochs = [epoch + 1n];
      }
      if (frame.kind === "at" && told !== this.verifier) {
        const { header, certificate } = frame.anchor;
        prove(certificate, "signers", "no node signed it");
        this.verifier.weigh(told, { header, certificate });
        told = this.verifier;
      }
      if (frame.kind === "genesis") await this.verifier.learnGenesis(frame.genesis);
      else if (frame.kind === "nextEpoch") told = await this.#learn(frame, told);
      else if (frame.kind === "at") anchor = frame.anchor;
      else if (frame.kind === "taken") continue;
      else if (frame.reply.kind === "problem") throw Setback.ofProblem(this.address, frame.reply);
      else {
        prove(frame.tag < requests.length && !claims.has(frame.tag), "reply", "it answered what was not asked");
        claims.set(frame.tag, { reply: frame.reply, anchor });
      }
    }
    return requests.map((_, tag) => {
      const claim = claims.get(BigInt(tag));
      prove(claim, "reply", "a request was left without a reply");
      return claim;
    });
  }

  async json<T>(path: string, { signal, onTaken }: Try): Promise<T> {
    const response = await this.#get(path, signal);
    onTaken();
    return JSON.parse(new TextDecoder().decode(await this.#body(response, MAX_JSON_BYTES)));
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
    throw Setback.ofResponse(
      this.address,
      response,
      new TextDecoder().decode(await this.#body(response, MAX_JSON_BYTES)),
    );
  }

  async #body(response: Response, maxBytes: number, onFirstByte?: (byte?: number) => void): Promise<Uint8Array> {
    const chunks = [];
    let length = 0;
    try {
      for await (const chunk of chunksOf(response)) {
        if (length === 0) onFirstByte?.(chunk[0]);
        length += chunk.length;
        this.#openBytes += chunk.length;
        prove(length <= maxBytes && this.#openBytes <= MAX_RESPONSE_BYTES, "reply", "the answer has no end");
        chunks.push(chunk);
      }
      return concat(...chunks);
    } finally {
      this.#openBytes -= length;
    }
  }
}

const areReads = (requests: readonly Request[]) => requests.every(({ kind }) => kind !== "submit" && kind !== "repeat");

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
