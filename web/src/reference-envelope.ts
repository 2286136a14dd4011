/** Some bytes under a secret of their own, and that secret sealed for each of some devices (PROTOCOL.md, "Sealed references"). */
import { type KeyPair, OVERHEAD_BYTES, recipientOf, seal } from "./closed/hpke.ts";
import { hash } from "./crypto.ts";
import { type Codec, equal, fixed, list, Malformed, Reader, record, text, varint } from "./wire.ts";

const SECRET_BYTES = 16;
const HINT_BYTES = 4;
const MAX_WRAPS = 32;

export const Secret = fixed(SECRET_BYTES);

const Rest: Codec<Uint8Array> = { read: (reader) => reader.take(reader.remaining), encode: (bytes) => bytes };
const Envelope = record({
  wraps: list(record({ hint: fixed(HINT_BYTES), sealed: fixed(OVERHEAD_BYTES + SECRET_BYTES) }), MAX_WRAPS),
  ciphertext: Rest,
});

export interface OpeningDevice {
  readonly key: Uint8Array;
  readonly pair: KeyPair;
}

/** An envelope opens only between its own two accounts, so nobody gets a copy of another's opened for them. */
export const contextOf = (network: Uint8Array, author: bigint, addressee: bigint) =>
  hash(text.encode("commons/envelope/1"), network, varint.encode(author), varint.encode(addressee));

export async function sealEnvelope(
  context: Uint8Array,
  devices: readonly Uint8Array[],
  plain: Uint8Array,
): Promise<Uint8Array> {
  const secret = crypto.getRandomValues(new Uint8Array(SECRET_BYTES));
  const wraps = [];
  for (const device of devices.filter((one, at) => devices.findIndex((other) => equal(one, other)) === at)) {
    const sealed = await seal(recipientOf(device), context, secret);
    if (sealed) wraps.push({ hint: hintOf(device), sealed });
  }
  return Envelope.encode({ wraps, ciphertext: await crypt("encrypt", context, secret, plain) });
}

export async function secretOf(envelope: Uint8Array, context: Uint8Array, devices: readonly OpeningDevice[]) {
  for (const { hint, sealed } of parse(Envelope, envelope)?.wraps ?? []) {
    const secret = await devices.find(({ key }) => equal(hintOf(key), hint))?.pair.open(context, sealed);
    if (secret) return secret;
  }
  return undefined;
}

/** By the envelope's own word. */
export const isAddressedTo = (envelope: Uint8Array, device: Uint8Array) =>
  parse(Envelope, envelope)?.wraps.some(({ hint }) => equal(hint, hintOf(device))) === true;

/** Nothing if the secret is another's, or the sender has made it badly. */
export async function contentsOf<T>(codec: Codec<T>, envelope: Uint8Array, context: Uint8Array, secret: Uint8Array) {
  const ciphertext = parse(Envelope, envelope)?.ciphertext;
  const plain = ciphertext && (await crypt("decrypt", context, secret, ciphertext).catch(() => undefined));
  return plain && parse(codec, plain);
}

const hintOf = (device: Uint8Array) => device.slice(0, HINT_BYTES);

function parse<T>(codec: Codec<T>, bytes: Uint8Array): T | undefined {
  try {
    return codec.read(new Reader(bytes));
  } catch (error) {
    if (error instanceof Malformed) return undefined;
    throw error;
  }
}

/** A secret is used once, so the nonce can be zero. */
async function crypt(way: "encrypt" | "decrypt", context: Uint8Array, secret: Uint8Array, input: Uint8Array) {
  const key = await crypto.subtle.importKey("raw", Uint8Array.from(secret), "AES-GCM", false, [way]);
  const mode = { name: "AES-GCM", iv: new Uint8Array(12), additionalData: Uint8Array.from(context) };
  return new Uint8Array(await crypto.subtle[way](mode, key, Uint8Array.from(input)));
}
