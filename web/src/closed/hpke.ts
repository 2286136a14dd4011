/** RFC 9180 in its base mode, with X25519, HKDF-SHA256 and AES-128-GCM. */
import { Aes128Gcm, CipherSuite, DhkemX25519HkdfSha256, HkdfSha256 } from "@hpke/core";
import { DhkemX25519HkdfSha256 as ScriptedX25519 } from "@hpke/dhkem-x25519";
import { ed25519 } from "@noble/curves/ed25519.js";
import type { Signer } from "../crypto.ts";
import { concat } from "../wire.ts";

const KEY_BYTES = 32;
export const OVERHEAD_BYTES = KEY_BYTES + 16;

export interface KeyPair {
  readonly recipient: Uint8Array;
  /** Nothing if it was sealed for another key or context, or is no ciphertext at all. */
  open(context: Uint8Array, sealed: Uint8Array): Promise<Uint8Array | undefined>;
}

let chosen: Promise<CipherSuite> | undefined;

/** The browser's own X25519 is several times as quick, but older ones lack it. */
function cipherSuite(): Promise<CipherSuite> {
  chosen ??= crypto.subtle
    .generateKey("X25519", false, ["deriveBits"])
    .then(
      () => new DhkemX25519HkdfSha256(),
      () => new ScriptedX25519(),
    )
    .then((kem) => new CipherSuite({ kem, kdf: new HkdfSha256(), aead: new Aes128Gcm() }));
  return chosen;
}

/** The same point on the Montgomery curve. What is no point becomes one for which nothing can be sealed. */
export function recipientOf(device: Uint8Array): Uint8Array {
  try {
    return ed25519.utils.toMontgomery(device);
  } catch {
    return new Uint8Array(KEY_BYTES);
  }
}

/**
 * Nothing if the recipient is a point of small order, which is nobody's key.
 * @param ekm the seed of the ephemeral key: secret, and never used for another recipient, context or text
 */
export async function seal(
  recipient: Uint8Array,
  info: Uint8Array,
  plain: Uint8Array,
  ekm?: Uint8Array,
): Promise<Uint8Array | undefined> {
  const suite = await cipherSuite();
  return suite.kem
    .deserializePublicKey(recipient)
    .then((recipientPublicKey) => suite.seal({ recipientPublicKey, info, ...(ekm && { ekm }) }, plain))
    .then(
      ({ enc, ct }) => concat(new Uint8Array(enc), new Uint8Array(ct)),
      () => undefined,
    );
}

export async function derivedFrom(seed: Uint8Array): Promise<KeyPair> {
  return pairOf(await (await cipherSuite()).kem.deriveKeyPair(seed));
}

/** The X25519 form of a device's key. */
export async function pairOfDevice(device: Signer): Promise<KeyPair> {
  const [secret, { kem }] = await Promise.all([device.openingSecret?.(), cipherSuite()]);
  if (!secret) throw new Error("this key can only sign, so it cannot open a closed space");
  return pairOf({
    privateKey: secret instanceof Uint8Array ? await kem.deserializePrivateKey(secret) : secret,
    publicKey: await kem.deserializePublicKey(recipientOf(device.publicKey)),
  });
}

async function pairOf(recipientKey: CryptoKeyPair): Promise<KeyPair> {
  const suite = await cipherSuite();
  return {
    recipient: new Uint8Array(await suite.kem.serializePublicKey(recipientKey.publicKey)),
    open: (info, sealed) =>
      suite.open({ recipientKey, info, enc: sealed.slice(0, KEY_BYTES) }, sealed.slice(KEY_BYTES)).then(
        (plain) => new Uint8Array(plain),
        () => undefined,
      ),
  };
}
