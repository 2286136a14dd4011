import { isSignedBy, labelledHash, type Signer } from "../crypto.ts";
import { bytes, type Codec, concat, decode, equal, Malformed, record, text, varint } from "../wire.ts";
import { derivedFrom, type KeyPair, recipientOf, seal } from "./hpke.ts";
import {
  deviceOf,
  type Grant,
  type Group,
  Head,
  type Holder,
  type KeyEpoch,
  KeyNote,
  SECRET_BYTES,
  WRAP_BYTES,
} from "./key-note.ts";

const UNSIGNED = new Uint8Array(64);
/** For a group, which outlasts its turn. */
const ANY_TURN = 0n;

export const SealedText = record({ epoch: varint, ciphertext: bytes });

/** By their key epochs. */
export type Secrets = ReadonlyMap<bigint, Uint8Array>;

/** Nothing for what a faulty or hostile member has sent. */
export function parse<T>(codec: Codec<T>, written: Uint8Array | undefined): T | undefined {
  try {
    return written && decode(codec, written);
  } catch (error) {
    if (error instanceof Malformed) return undefined;
    throw error;
  }
}

/** One member's unusable key must not keep the others from theirs. */
const wrap = async (recipient: Uint8Array, context: Uint8Array, secrets: Uint8Array, seed?: Uint8Array) =>
  (await seal(recipient, context, secrets, seed)) ?? new Uint8Array(WRAP_BYTES);

const newSecret = () => crypto.getRandomValues(new Uint8Array(SECRET_BYTES));

/** Seals and opens the notes and the posts of one space. It asks no node. */
export class Envelopes {
  readonly #place: Uint8Array;

  constructor(network: Uint8Array, space: bigint) {
    this.#place = concat(network, varint.encode(space));
  }

  async sealText(epoch: bigint, { recipient }: KeyEpoch, context: Uint8Array, plain: Uint8Array): Promise<Uint8Array> {
    const ciphertext = await seal(recipient, context, plain);
    if (!ciphertext) throw new Error("the post could not be encrypted");
    return SealedText.encode({ epoch, ciphertext });
  }

  async openText(secret: Uint8Array, context: Uint8Array, ciphertext: Uint8Array): Promise<Uint8Array | undefined> {
    return (await this.pairOf(secret)).open(context, ciphertext);
  }

  async newGroup(account: bigint, key: Signer, holders: readonly Holder[]): Promise<Group> {
    const secret = newSecret();
    const { recipient } = await this.pairOf(secret);
    const head = {
      kind: "group",
      recipient,
      maker: { account, key: key.publicKey },
      devices: holders.map(deviceOf),
    } as const;
    const context = this.#contextOf(head);
    const wraps = await Promise.all(holders.map((holder) => wrap(recipientOf(holder.key), context, secret)));
    return this.#signed({ ...head, wraps, signature: UNSIGNED }, ANY_TURN, key);
  }

  /** @param groups by their posts */
  async newEpoch(
    turn: bigint,
    account: bigint,
    key: Signer,
    groups: ReadonlyMap<bigint, Group>,
    past: Secrets,
  ): Promise<KeyEpoch> {
    const secret = newSecret();
    const { recipient } = await this.pairOf(secret);
    const refs = [...groups]
      .map(([post, group]) => ({ first: group.devices[0]?.account ?? 0n, post, maker: deviceOf(group.maker), group }))
      .sort((one, other) => Number(one.first - other.first));
    const head = {
      kind: "epoch",
      recipient,
      maker: { account, key: key.publicKey },
      groups: refs,
      past: [...past.keys()],
    } as const;
    const context = this.#contextOf(head);
    const wraps = await Promise.all(refs.map(({ group }) => wrap(group.recipient, context, secret)));
    const pastSecrets = past.size > 0 ? await wrap(recipient, context, concat(...past.values())) : new Uint8Array();
    return this.#signed({ ...head, wraps, pastSecrets, signature: UNSIGNED }, turn, key);
  }

  /** The ephemeral key follows from the secrets, which are random. So whoever has them can seal them again, and nobody else. */
  async newGrant(device: Uint8Array, secrets: Secrets): Promise<Grant> {
    const head = { kind: "grant", device, epochs: [...secrets.keys()] } as const;
    const [context, plain] = [this.#contextOf(head), concat(...secrets.values())];
    const seed = labelledHash("commons/closed/grant/1", this.#place, context, plain);
    return { ...head, secrets: await wrap(recipientOf(device), context, plain, seed) };
  }

  /** The note's own secret, from the wrap in that place. */
  async unwrap(note: Group | KeyEpoch, place: number, keys: KeyPair): Promise<Uint8Array | undefined> {
    const wrapped = note.wraps[place];
    const secret = wrapped && (await keys.open(this.#contextOf(note), wrapped));
    return secret && (await this.isSecretOf(note, secret)) ? secret : undefined;
  }

  /** What a note says are the secrets of these key epochs. */
  async openSecrets(note: Head, epochs: readonly bigint[], sealed: Uint8Array, keys: KeyPair): Promise<Secrets> {
    const all = await keys.open(this.#contextOf(note), sealed);
    if (all?.length !== epochs.length * SECRET_BYTES) return new Map();
    return new Map(epochs.map((epoch, at) => [epoch, all.slice(at * SECRET_BYTES, (at + 1) * SECRET_BYTES)]));
  }

  /** So no two members can be shown different texts for one post. */
  async isSecretOf(note: Group | KeyEpoch, secret: Uint8Array): Promise<boolean> {
    return equal((await this.pairOf(secret)).recipient, note.recipient);
  }

  isSigned(group: Group): boolean {
    return this.isSignedFor(group, ANY_TURN);
  }

  /** A key epoch is signed for the turn that it ends, so that nobody can bring an old one back. */
  isSignedFor(note: Group | KeyEpoch, turn: bigint): boolean {
    return isSignedBy(note.maker.key, this.#messageOf(note, turn), note.signature);
  }

  pairOf(secret: Uint8Array): Promise<KeyPair> {
    return derivedFrom(labelledHash("commons/closed/key/1", this.#place, secret));
  }

  async #signed<Note extends Group | KeyEpoch>(note: Note, turn: bigint, key: Signer): Promise<Note> {
    return { ...note, signature: await key.sign(this.#messageOf(note, turn)) };
  }

  /** So nobody can pass a value off as their own, or as another key's. */
  recordContext(owner: bigint, key: string): Uint8Array {
    return labelledHash("commons/closed/record/1", this.#place, varint.encode(owner), text.encode(key));
  }

  textContext(author: bigint): Uint8Array {
    return labelledHash("commons/closed/text/1", this.#place, varint.encode(author));
  }

  #contextOf(head: Head): Uint8Array {
    return labelledHash("commons/closed/wrap/1", this.#place, Head.encode(head));
  }

  #messageOf(note: Group | KeyEpoch, turn: bigint): Uint8Array {
    return concat(
      text.encode("commons/closed/note/1"),
      this.#place,
      varint.encode(turn),
      KeyNote.encode(note).subarray(0, -UNSIGNED.length),
    );
  }
}
