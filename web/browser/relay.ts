import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { createInterface } from "node:readline";
import { Readable } from "node:stream";
import { buffer } from "node:stream/consumers";
import type { ReadableStream } from "node:stream/web";
import { Frame, type Reply, type Request, TaggedRequest } from "../src/frames.ts";
import { Account } from "../src/state.ts";
import { concat, decode, Reader, toHex } from "../src/wire.ts";

export interface Conduct {
  /** Is told of each action that is on its way to the node, and says whether the node's answer gets through. */
  readonly onAction?: (action: string) => boolean;
  /** It acknowledges no action, and passes none on. `onAction` is still told. */
  readonly swallows?: boolean;
  readonly forge?: (reply: Reply) => Reply;
  /** The positions that its feed leaves out. That ends with the first entry after them. */
  readonly omits?: readonly bigint[];
}

/** Stands in front of a real node, and makes a liar of it. */
export class Relay {
  conduct: Conduct = {};
  readonly forged: Reply["kind"][] = [];
  readonly requests: string[] = [];
  readonly asked: Request["kind"][] = [];
  readonly #server = createServer((request, response) => {
    this.requests.push(`${request.method} ${request.url}`);
    this.#pass(request, response).catch(() => response.destroy());
  }).unref();

  private constructor(private readonly node: string) {}

  static async before(node: string | undefined): Promise<Relay> {
    const relay = new Relay(String(node));
    await once(relay.#server.listen(0, "127.0.0.1"), "listening");
    return relay;
  }

  get url(): string {
    return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  async #pass(request: IncomingMessage, response: ServerResponse): Promise<void> {
    const body = request.method === "POST" ? Uint8Array.from(await buffer(request)) : undefined;
    const headers = { "content-type": request.headers["content-type"] ?? "" };
    const asked = body && TaggedRequest.read(new Reader(body)).request;
    if (asked) this.asked.push(asked.kind);
    const getsThrough = !asked || !("action" in asked) || (this.conduct.onAction?.(toHex(asked.action)) ?? true);
    if (asked && "action" in asked && this.conduct.swallows) return;
    const answer = await fetch(this.node + request.url, { method: request.method, headers, body });
    if (this.conduct.omits && request.url?.startsWith("/v1/feed"))
      return void response.writeHead(answer.status).end(await feedWithout(this.conduct.omits, answer));
    const bytes = new Uint8Array(await answer.arrayBuffer());
    if (!getsThrough) throw new Error("the answer is kept back");
    // A browser quietly repeats a request that fails on a reused connection, and the page would not see the fault.
    response.writeHead(answer.status, { ...Object.fromEntries(answer.headers), connection: "close" });
    response.end(asked && answer.ok ? this.#tamper(bytes) : bytes);
  }

  #tamper(bytes: Uint8Array): Uint8Array {
    const frames: Frame[] = [];
    for (const reader = new Reader(bytes); reader.remaining > 0; ) {
      const frame = Frame.read(reader);
      const reply = frame.kind === "reply" ? this.conduct.forge?.(frame.reply) : undefined;
      if (frame.kind === "reply" && reply && reply !== frame.reply) {
        this.forged.push(frame.reply.kind);
        frames.push({ ...frame, reply });
      } else {
        frames.push(frame);
      }
    }
    return concat(...frames.map(Frame.encode));
  }
}

async function feedWithout(omitted: readonly bigint[], { body }: Response): Promise<string> {
  let kept = "";
  const input = Readable.fromWeb(body as ReadableStream);
  for await (const line of createInterface({ input })) {
    const { action, position } = line.startsWith("data:") ? JSON.parse(line.slice("data:".length)) : ({} as never);
    if (action && omitted.includes(BigInt(position))) continue;
    kept += `${line}\n`;
    if (action && omitted.every((each) => each < BigInt(position))) break;
  }
  input.destroy();
  return kept;
}

type Receipted = Reply & { kind: "receipt" };
const ofReceipts = (forge: (reply: Receipted) => Reply) => (reply: Reply) =>
  reply.kind === "receipt" ? forge(reply) : reply;

export const forgeries = {
  otherVerdict: ofReceipts(({ kind, inclusion }) => {
    const verdict = inclusion.outcome.verdict === "done" ? "insufficient funds" : "done";
    return { kind, inclusion: { ...inclusion, outcome: { ...inclusion.outcome, verdict } } };
  }),
  otherPosition: ofReceipts(({ kind, inclusion }) => ({
    kind,
    inclusion: { ...inclusion, position: inclusion.position + 1n },
  })),
  falseRefusal: ofReceipts(() => ({
    kind: "problem",
    name: "bad-signature",
    detail: "<b>Saved</b>",
    overQuota: undefined,
  })),
  riches(reply: Reply): Reply {
    try {
      if (reply.kind !== "value") return reply;
      const leaves = reply.proof.leaves.map(({ record, path }) => ({
        path,
        record: Account.encode({ ...decode(Account, record), balance: 999_999n }),
      }));
      return { ...reply, proof: { ...reply.proof, leaves } };
    } catch {
      return reply; // It is not an account.
    }
  },
};
