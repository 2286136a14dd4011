/** Telling a private node who is reading (PROTOCOL.md, "Passes"). */
import { Key, Signature, type Signer } from "./crypto.ts";
import { Setback } from "./setback.ts";
import { concat, type Decoded, equal, record, text, varint } from "./wire.ts";

/** Whoever is given a pass can use it at that node for so long. */
const PASS_LIFE_MILLIS = 3_600_000n;
/** Each costs a round trip, and tells the node of one more account that this client has a key to. */
const MOST_TRIED = 16;
/** A node says the last two without their proof if that would show an account which the visitor may not read. */
const ASKING_FOR_A_PASS = ["no-pass", "forbidden", "already-used", "expired"];

export const Pass = record({ address: text, account: varint, key: Key, expiry: varint, signature: Signature });
export type Pass = Decoded<typeof Pass>;

export interface ReadingKey {
  readonly account: bigint;
  readonly key: Signer;
}

/** It opens nothing at any other address. The expiry is in block time. */
export async function signPass(
  network: Uint8Array,
  node: string,
  { account, key }: ReadingKey,
  expiry: bigint,
): Promise<Pass> {
  const { hostname, port, protocol } = new URL(node);
  const address = `${hostname}:${port || (protocol === "https:" ? 443 : 80)}`;
  const message = concat(
    text.encode("commons/pass/2"),
    network,
    text.encode(address),
    varint.encode(account),
    varint.encode(expiry),
  );
  return { address, account, key: key.publicKey, expiry, signature: await key.sign(message) };
}

/** The keys that a client may read with. */
export class ReadingKeys {
  /** Whether every node is taken to want a pass. */
  isPrivate = false;
  /** The newest first. */
  #recent: ReadingKey[] = [];
  readonly #byAccount = new Map<bigint, ReadingKey>();

  add(added: ReadingKey): void {
    this.#recent = [added, ...this.#recent.filter((each) => !isSame(each, added))].slice(0, MOST_TRIED);
    this.#byAccount.set(added.account, added);
  }

  /** The likeliest first. */
  for(account: bigint | undefined): ReadingKey[] {
    const own = account === undefined ? undefined : this.#byAccount.get(account);
    return own ? [own, ...this.#recent.filter((each) => !isSame(each, own))] : [...this.#recent];
  }
}

const isSame = (one: ReadingKey, other: ReadingKey) =>
  one.account === other.account && equal(one.key.publicKey, other.key.publicKey);

interface Errand {
  /** Whose key is the likeliest. Most requests need none, so it is found only then. */
  readonly account?: () => bigint | undefined;
  readonly needsPass: boolean;
  readonly provedTime: () => Promise<bigint>;
}

/** The passes that a client shows to one node. It signs none until that node has asked for one. */
export class Visit {
  wasAsked = false;
  #blockTime = 0n;
  readonly #signed = new WeakMap<ReadingKey, { expiry: bigint; pass: Promise<Pass> }>();

  constructor(
    private readonly network: Uint8Array,
    private readonly node: string,
    private readonly keys: ReadingKeys,
  ) {}

  /** Asks with one key after another, for as long as that may help. `provedTime` is for a device whose clock is behind. */
  async run<T>(ask: (pass?: Pass) => Promise<T>, { account, needsPass, provedTime }: Errand): Promise<T> {
    let untried: ReadingKey[] | undefined;
    const nextReader = () => {
      untried ??= this.keys.for(account?.());
      return untried.shift();
    };
    let reader = needsPass && (this.wasAsked || this.keys.isPrivate) ? nextReader() : undefined;
    for (let knowsTheTime = false; ; ) {
      try {
        return await ask(reader && (await this.#passOf(reader)));
      } catch (error) {
        if (!(error instanceof Setback && ASKING_FOR_A_PASS.includes(error.reason))) throw error;
        this.wasAsked ||= error.reason === "no-pass";
        // A node does not say why it has held back the proof that an action is closed.
        if (reader && error.reason !== "forbidden" && !knowsTheTime) {
          this.#blockTime = await provedTime();
          knowsTheTime = true;
        } else {
          if (reader && error.reason === "no-pass") throw error;
          reader = nextReader();
          if (!reader) throw error;
        }
      }
    }
  }

  #passOf(reader: ReadingKey): Promise<Pass> {
    const now = BigInt(Math.max(Date.now(), Number(this.#blockTime)));
    const kept = this.#signed.get(reader);
    if (kept && kept.expiry - now > PASS_LIFE_MILLIS / 2n) return kept.pass;
    const expiry = now + PASS_LIFE_MILLIS;
    const pass = signPass(this.network, this.node, reader, expiry);
    this.#signed.set(reader, { expiry, pass });
    pass.catch(() => this.#signed.delete(reader));
    return pass;
  }
}
