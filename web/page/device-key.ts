import { createStore, del, get } from "idb-keyval";
import { type Signer, SigningKey, toHex } from "../src/index.ts";
import { durably } from "./durably.ts";

const secrets = createStore("keyval-store", "keyval");
const placeOf = (publicKey: Uint8Array) => `key ${toHex(publicKey)}`;

/**
 * This browser's key. Its secret is a WebCrypto key that scripts can sign with and cannot read. A browser gives those only to
 * secure pages, and an old one has no Ed25519: there the seed itself is kept. It is fetched when it first signs.
 */
export class DeviceKey implements Signer {
  constructor(readonly publicKey: Uint8Array) {}

  static async generate(): Promise<DeviceKey> {
    const pair = await crypto.subtle?.generateKey("Ed25519", false, ["sign", "verify"]).catch(() => undefined);
    if (!pair) return DeviceKey.adopt(SigningKey.generate());
    return DeviceKey.#keep(new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey)), pair.privateKey);
  }

  static async adopt(key: SigningKey): Promise<DeviceKey> {
    return DeviceKey.#keep(key.publicKey, (await key.sealed) ?? key.revealSeed());
  }

  static async #keep(publicKey: Uint8Array, secret: CryptoKey | Uint8Array): Promise<DeviceKey> {
    await durably(secrets, (store) => store.put(secret, placeOf(publicKey)));
    navigator.storage?.persist?.();
    return new DeviceKey(publicKey);
  }

  async sign(message: Uint8Array): Promise<Uint8Array> {
    const secret = await get<CryptoKey | Uint8Array>(placeOf(this.publicKey), secrets);
    if (!secret) throw new Error("This browser has lost its key. Remove it in Settings, and add this device again.");
    if (secret instanceof Uint8Array) return new SigningKey(secret).sign(message);
    return new Uint8Array(await crypto.subtle.sign("Ed25519", secret, Uint8Array.from(message)));
  }

  async isReadable(): Promise<boolean> {
    return (await get(placeOf(this.publicKey), secrets)) instanceof Uint8Array;
  }

  destroy(): Promise<void> {
    return del(placeOf(this.publicKey), secrets);
  }
}
