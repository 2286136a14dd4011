/** All that a page has stored, as JSON. */
import type { Page } from "@playwright/test";

export const STORAGE = new URL("storage.json", import.meta.url);
export const NETWORK = new URL("network.tar.gz", import.meta.url).pathname;

/** Each has one store. */
const DATABASES = { "keyval-store": "keyval", "commons-shelf": "facts", "commons-files": "facts" };

export const storageOf = (page: Page) =>
  page.evaluate(async (databases) => {
    const result = <T>(asked: IDBRequest<T>) =>
      new Promise<T>((done) => asked.addEventListener("success", () => done(asked.result)));
    const all: Record<string, unknown[]> = { localStorage: Object.entries(localStorage).sort() };
    for (const [name, table] of Object.entries(databases)) {
      const store = (await result(indexedDB.open(name))).transaction(table).objectStore(table);
      const [keys, values] = await Promise.all([result(store.getAllKeys()), result(store.getAll())]);
      all[name] = keys.map((key, index) => [key, values[index]]);
    }
    return JSON.stringify(all, (_, value) => {
      if (value instanceof CryptoKey) return { type: "key" };
      if (value instanceof Uint8Array) return { type: "bytes", value: value.join() };
      if (value instanceof Map) return { type: "map", value: [...value] };
      return typeof value === "bigint" ? { type: "bigint", value: String(value) } : value;
    });
  }, DATABASES);

/** A stored key cannot be read, so it is made again from its seed. */
export const restoreStorage = (page: Page, json: string, seed: Uint8Array, publicKey: Uint8Array) =>
  page.evaluate(
    async ({ databases, json, jwk }) => {
      const key = await crypto.subtle.importKey("jwk", jwk, "Ed25519", false, ["sign"]);
      const all = JSON.parse(json, (_, found) => {
        if (found?.type === "key") return key;
        if (found?.type === "bytes") return Uint8Array.from(found.value.split(","));
        if (found?.type === "map") return new Map(found.value);
        return found?.type === "bigint" ? BigInt(found.value) : found;
      });
      for (const [name, value] of all.localStorage) localStorage.setItem(name, value);
      for (const [name, table] of Object.entries(databases)) {
        const opening = indexedDB.open(name);
        opening.onupgradeneeded = () => {
          const store = opening.result.createObjectStore(table);
          for (const [place, value] of all[name]) store.put(value, place);
        };
        await new Promise((opened) => opening.addEventListener("success", opened));
      }
    },
    {
      databases: DATABASES,
      json,
      jwk: {
        kty: "OKP",
        crv: "Ed25519",
        d: Buffer.from(seed).toString("base64url"),
        x: Buffer.from(publicKey).toString("base64url"),
      },
    },
  );
